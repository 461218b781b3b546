"""Uploads a base copy of 12 MiB over a link that needs 30 s for it."""
import time

from cluster import run_scenario
from s3_server import Handler, start_s3_server

BYTES_PER_SECOND = 0.4 * (1 << 20)
TIMEOUT_SECONDS = 60


class SlowHandler(Handler):
    def read_block(self, length):
        time.sleep(length / BYTES_PER_SECOND)
        return super().read_block(length)


def check_slow_link(cluster):
    destination = start_s3_server(SlowHandler)
    cluster.create_cluster(1, [])
    cluster.import_random_rows([f"key{index}" for index in range(192)], 1 << 16)
    result = cluster.run_command("backup", "archive", "start", destination, timeout=TIMEOUT_SECONDS)
    if result.returncode != 0:
        return f"no base copy is complete: {result.stderr.splitlines()[-1]}"


run_scenario(check_slow_link)
