"""Another program writes a file whose name starts with a number into the archive's directory."""
from cluster import ARCHIVE_DIRECTORY, run_binary, run_scenario, run_shell


def check_dated_file(cluster):
    cluster.create_cluster(1, [])
    cluster.run_checked("put", "alice", 100)
    cluster.write_archive(ARCHIVE_DIRECTORY)
    run_shell(f"echo checked >{ARCHIVE_DIRECTORY}/2030-01-31-verify.log")
    result = run_binary("backup", "verify", ARCHIVE_DIRECTORY)
    if result.returncode != 0:
        return f"an intact archive is refused: {result.stderr.splitlines()[-1]}"


run_scenario(check_dated_file)
