"""Restores one row into a live node with a disk of 200 MiB, from an archive whose log overwrites 40 MB of other rows eight times."""
from cluster import ARCHIVE_DIRECTORY, Cluster, log_message, run_scenario, wait_until


def check_range_restore(cluster):
    source = Cluster("source")
    source.create_cluster(1, [])
    source.run_checked("put", "ledger/1", 100)
    source.run_checked("backup", "archive", "start", ARCHIVE_DIRECTORY)
    for _ in range(8):
        source.import_random_rows([f"photo/{index:03}" for index in range(400)], 100000)
    source.run_checked("backup", "archive", "stop", ARCHIVE_DIRECTORY)
    source.kill_processes()

    cluster.mount_disk(1, "-t tmpfs -o size=200m none")
    cluster.create_cluster(1, [])
    result = cluster.run_command("backup", "restore", ARCHIVE_DIRECTORY, "--start", "ledger/", "--end", "new/", "--to-prefix", "old/", timeout=30)
    log_message(result.stderr[-300:])
    if not wait_until(lambda: cluster.run_command("put", "alice", 1, "--timeout", "2s").returncode == 0, 15, interval=1):
        return "15 s after the end of the restore, writes still fail"
    if result.returncode != 0:
        return "the restore of one row has not completed"


run_scenario(check_range_restore)
