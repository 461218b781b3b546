"""The destination answers with status 503 for 10 s, from the first download of a base copy's rows."""
import time

from cluster import Cluster, run_scenario
from s3_server import Handler, start_s3_server

OUTAGE_SECONDS = 10


class UnavailableHandler(Handler):
    is_armed, outage_end_time = False, 0

    def handle_request(self):
        if UnavailableHandler.is_armed and "/base/" in self.path:
            UnavailableHandler.is_armed, UnavailableHandler.outage_end_time = False, time.monotonic() + OUTAGE_SECONDS
        if time.monotonic() >= self.outage_end_time:
            return super().handle_request()
        self.read_body()
        self.send_reply(503, "<Error><Code>SlowDown</Code><Message>Please reduce your request rate</Message></Error>")


def check_outage(cluster):
    destination = start_s3_server(UnavailableHandler)
    source = Cluster("source")
    source.create_cluster(1, [])
    source.run_checked("put", "alice", 100)
    for action in "start", "stop":
        source.run_checked("backup", "archive", action, destination)
    source.kill_processes()
    cluster.create_cluster(3, [])
    UnavailableHandler.is_armed = True
    result = cluster.run_command("backup", "restore", destination)
    if result.returncode != 0:
        return f"the restore has failed: {result.stderr.splitlines()[-1]}"


run_scenario(check_outage)
