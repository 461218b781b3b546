"""Blocks the accesses of one of three nodes to the archive's directory. Its shards must move to the other two."""
import os
import subprocess
import time

from cluster import ARCHIVE_DIRECTORY, UnsupportedError, run_scenario


def block_directory(process, directory):
    """A FUSE mount without a server blocks every access, as a hard NFS mount does without its server."""
    try:
        device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0,allow_other"
        subprocess.run(["nsenter", "--mount", "--target", str(process.pid), "mount", "-i", "-t", "fuse", "-o", options, "none", directory],
                       pass_fds=[device], check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        raise UnsupportedError(f"no FUSE mount: {error}") from error
    return device


def check_blocked_mount(cluster):
    cluster.command_prefixes[3] = ["unshare", "--mount"]
    cluster.create_cluster(3, ["c", "f", "k", "p", "t"])
    cluster.run_checked("backup", "archive", "start", ARCHIVE_DIRECTORY)
    time.sleep(3)
    device = block_directory(cluster.processes[3], ARCHIVE_DIRECTORY)
    try:
        return cluster.check_archive_lag(ARCHIVE_DIRECTORY)
    finally:
        os.close(device)


run_scenario(check_blocked_mount)
