"""Truncates one object of the second generation at a time. Each error must name a timestamp that can be restored."""
import pathlib
import re
import time

from cluster import ARCHIVE_DIRECTORY, run_binary, run_scenario


def check_errors(cluster):
    cluster.create_cluster(1, [])
    for value in 100, 200:
        cluster.run_checked("put", "alice", value)
        cluster.write_archive(ARCHIVE_DIRECTORY)
        time.sleep(1)
    generation, failed_patterns = max(pathlib.Path(ARCHIVE_DIRECTORY).glob("[0-9]*")), []
    for pattern in "base/0/*", "manifests/*", "log/0/*":
        path = min(generation.glob(pattern))
        content = path.read_bytes()
        path.write_bytes(content[:-8])
        timestamps = re.findall(r"\d{4}-\d\d-\d\dT[\d:.]+Z", run_binary("backup", "verify", ARCHIVE_DIRECTORY).stderr)
        if not timestamps or run_binary("backup", "verify", ARCHIVE_DIRECTORY, "--as-of", timestamps[-1]).returncode != 0:
            failed_patterns.append(pattern)
        path.write_bytes(content)
    if failed_patterns:
        return f"the error names no restorable timestamp for {failed_patterns}"


run_scenario(check_errors)
