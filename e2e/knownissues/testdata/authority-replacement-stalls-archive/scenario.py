"""Replaces the certificate authority as docs/security.md describes, while an archive runs."""
import json
import os
import signal
import time

from cluster import ARCHIVE_DIRECTORY, BINARY, WORK_DIRECTORY, Cluster, run_scenario, run_shell

CERTIFICATE_DIRECTORIES = "cluster/certs/node", "cluster/certs/admin"


class TLSCluster(Cluster):
    def get_target_arguments(self, node_ids):
        return ["--cluster", f"{WORK_DIRECTORY}/cluster"]


def reload_certificates():
    with open(f"{WORK_DIRECTORY}/cluster/cluster.json") as file:
        for node in json.load(file)["nodes"]:
            os.kill(node["pid"], signal.SIGHUP)
    time.sleep(3)


def check_replacement(cluster):
    run_shell(f"{BINARY} cluster start --dir cluster --tls --detach --partitions 4")
    cluster.run_checked("backup", "archive", "start", ARCHIVE_DIRECTORY)
    time.sleep(3)
    run_shell(f"{BINARY} cert ca --dir new-ca")
    for directory in CERTIFICATE_DIRECTORIES:
        run_shell(f"cat new-ca/ca.crt >>{directory}/ca.crt")
    reload_certificates()
    run_shell(f"{BINARY} cert node --ca-dir new-ca --dir cluster/certs/node --hosts 127.0.0.1 --overwrite")
    run_shell(f"{BINARY} cert client --ca-dir new-ca --dir cluster/certs/admin --role admin --overwrite")
    reload_certificates()
    for directory in CERTIFICATE_DIRECTORIES:
        run_shell(f"cp new-ca/ca.crt {directory}/ca.crt")
    reload_certificates()
    return cluster.check_archive_lag(ARCHIVE_DIRECTORY)


run_scenario(check_replacement, TLSCluster())
