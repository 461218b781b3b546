"""Sets the clock of the metadata partition's leader back by more than the retention."""
import time

from clock import set_clock_offset
from cluster import ARCHIVE_DIRECTORY, run_scenario


def check_slow_clock(cluster):
    # The short retention stands for a cluster that is older than the default of 24 hours.
    cluster.create_cluster(3, ["m"], ["--retention", "10s"])
    cluster.run_checked("backup", "archive", "start", ARCHIVE_DIRECTORY)
    time.sleep(20)
    set_clock_offset(cluster.processes[cluster.query_json("partition", "list")["metadata"]["leader"]], -25 * 3600)
    return cluster.check_archive_lag(ARCHIVE_DIRECTORY)


run_scenario(check_slow_clock)
