"""The first large download stops after half of its body, and its connection stays open."""
import threading
import time

from cluster import Cluster, require, run_scenario
from s3_server import Handler, start_s3_server

TIMEOUT_SECONDS = 45
first_download = threading.Lock()


class StallingHandler(Handler):
    def write_body(self, body):
        if len(body) < 1 << 20 or not first_download.acquire(blocking=False):
            return super().write_body(body)
        super().write_body(body[:len(body) // 2])
        time.sleep(2 * TIMEOUT_SECONDS)


def check_stalled_download(cluster):
    destination = start_s3_server(StallingHandler)
    source = Cluster("source")
    source.create_cluster(1, [])
    source.import_random_rows(["a", "b", "c"], 900000)
    source.write_archive(destination)
    source.kill_processes()
    cluster.create_cluster(3, [])
    require(not first_download.locked(), "a download has preceded the restore")
    result = cluster.run_command("backup", "restore", destination, timeout=TIMEOUT_SECONDS)
    if result.returncode != 0:
        return f"the restore of 2.7 MB has not completed: {result.stderr.splitlines()[-1]}"


run_scenario(check_stalled_download)
