"""Cuts the link between a partition's leader and the node that archives the partition, which is none of its replicas."""
from cluster import ARCHIVE_DIRECTORY, METADATA_PARTITION_ID, UnsupportedError, run_scenario, run_shell

# The group ID of a packet's socket identifies its sender.
BASE_GROUP_ID = 4240
REPLICA_IDS = {3, 4, 5}


def check_cut_link(cluster):
    cluster.command_prefixes = {node_id: ["setpriv", f"--regid={BASE_GROUP_ID + node_id}", "--clear-groups"] for node_id in range(1, 6)}
    cluster.create_cluster(5, ["m"], ["--balance-after", "1h"])
    initial_ids = set(cluster.query_json("partition", "locate", "alice")["replicas"])
    for source_id, destination_id in zip(initial_ids - REPLICA_IDS, REPLICA_IDS - initial_ids):
        cluster.run_checked("partition", "move", 1, "--from", source_id, "--to", destination_id, "--timeout", "30s")
    cluster.run_checked("partition", "transfer-leader", 1, "--to", 3)
    cluster.run_checked("partition", "transfer-leader", METADATA_PARTITION_ID, "--to", 4)
    # The first shard, which is partition 1, starts on node 1.
    cluster.run_checked("backup", "archive", "start", ARCHIVE_DIRECTORY)
    rules = "add table ip fault; add chain ip fault output { type filter hook output priority 0; };"
    for sender_id, receiver_id in (1, 3), (3, 1):
        rules += f"add rule ip fault output meta skgid {BASE_GROUP_ID + sender_id} tcp dport {cluster.addresses[receiver_id].split(':')[1]} drop;"
    run_shell(f"nft '{rules}'", UnsupportedError)
    return cluster.check_archive_lag(ARCHIVE_DIRECTORY)


run_scenario(check_cut_link)
