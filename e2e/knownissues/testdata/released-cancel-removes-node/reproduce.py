"""Cancels a decommission with the released command while its last step waits for the paused node."""
import os
import signal
import subprocess
import time
import urllib.request

from cluster import BINARY, Cluster, allocate_addresses, run_main, wait_until

HTTP_ADDRESS = allocate_addresses(1)[0]


class ObservedCluster(Cluster):
    def get_node_flags(self, node_id):
        return ["--http-address", HTTP_ADDRESS] if node_id == 4 else []


def count_replicas():
    lines = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{HTTP_ADDRESS}/metrics").read().decode().splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith("handoffdb_replicas{"))


def main():
    cluster = ObservedCluster("cluster", 4, flags=["--split-keys", "g,m,t"])
    spare = subprocess.Popen([BINARY, "server", "--cluster-id", "wallet", "--node-id", "5", "--data-dir", f"{cluster.directory}/node-5",
                              "--listen", allocate_addresses(1)[0], "--join", cluster.addresses[1], "--cache-size", "64MiB"], stderr=subprocess.DEVNULL)
    wait_until(lambda: len(cluster.query_json("node", "list")["nodes"]) == 5 and cluster.is_healthy(), "node 5 has joined")
    # Node 5 has no replicas. Its silence makes each observation of the controller take 2 s.
    spare.send_signal(signal.SIGSTOP)
    del cluster.addresses[4]
    subprocess.Popen(cluster.build_arguments("node", "decommission", 4))
    wait_until(lambda: count_replicas() == 0, "node 4 is empty", 60, 0.02)
    time.sleep(1.8)
    cluster.processes[4].send_signal(signal.SIGSTOP)
    time.sleep(1.7)
    binary = BINARY if os.environ.get("CONTROL") == "1" else BINARY + "-b5b7aaa"
    result = cluster.run_command("node", "decommission", 4, "--cancel", binary=binary, check=False)
    cluster.processes[4].send_signal(signal.SIGCONT)
    spare.send_signal(signal.SIGCONT)
    time.sleep(8)
    node_ids = [node["id"] for node in cluster.query_json("node", "list")["nodes"]]
    print("cancel:", result.returncode, repr(result.stdout), repr(result.stderr), "members:", node_ids)
    return int(result.returncode == 0 and 4 not in node_ids)


run_main(main)
