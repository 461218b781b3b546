"""Takes a base copy of two partitions of 90 MB, on a disk that has 80 MiB above its reserve."""
import shutil
import time

from cluster import require, run_scenario, run_shell, wait_until
from s3_server import Handler, start_s3_server

DISK_MEBIBYTES, RESERVE_MEBIBYTES = 1000, 250
BYTES_PER_SECOND = 8 << 20


class SlowHandler(Handler):
    def read_block(self, length):
        time.sleep(length / BYTES_PER_SECOND)
        return super().read_block(length)


def check_base_copy(cluster):
    destination = start_s3_server(SlowHandler)
    cluster.mount_disk(1, f"-t tmpfs -o size={DISK_MEBIBYTES}m none")
    cluster.create_cluster(1, ["k1"])
    cluster.import_random_rows([f"k{index % 2}/{index:04}" for index in range(1800)], 100000)
    time.sleep(5)
    disk = cluster.get_disk_directory(1)
    run_shell(f"fallocate --length {(shutil.disk_usage(disk).free >> 20) - RESERVE_MEBIBYTES - 80}M {disk}/filler")
    time.sleep(2)
    cluster.run_checked("put", "alice", 1)
    start = cluster.start_command("backup", "archive", "start", destination)
    error = wait_until(lambda: cluster.run_command("put", "alice", 1).stderr or start.poll() is not None, 120)
    if isinstance(error, str):
        return f"a write failed during the base copy: {error}"
    require(start.poll() == 0, "the base copy has not completed")


run_scenario(check_base_copy)
