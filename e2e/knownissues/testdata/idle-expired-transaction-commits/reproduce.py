"""Pauses a client for 14 s, which exceeds the idle timeout, and then commits its transaction."""
import json
import os
import signal
import subprocess
import time

from cluster import Cluster, run_main


def main():
    cluster = Cluster("cluster", flags=["--partitions", "1"])
    flags = ["--no-rebuild"] if os.environ.get("CONTROL") == "1" else []
    client = subprocess.Popen(cluster.build_arguments("txn", *flags), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    client.stdin.write("put key 1\n")
    assert json.loads(client.stdout.readline())["ok"]
    client.send_signal(signal.SIGSTOP)
    time.sleep(14)
    assert not cluster.query_json("txn", "list")["transactions"]
    client.send_signal(signal.SIGCONT)
    reply = json.loads(client.communicate("commit\n")[0])
    print("commit:", reply, "expected an abort")
    return int(reply["ok"])


run_main(main)
