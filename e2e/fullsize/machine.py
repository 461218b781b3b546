#!/usr/bin/env python3
"""Runs one machine's part in one step of the main job. docs/benchmarks.md has the order of the steps."""

import argparse
import concurrent.futures
import datetime
import gzip
import json
import os
import pathlib
import signal
import subprocess
import sys
import time
import urllib.request

import sampler
from layout import DRAIN_SECONDS, PARTITIONS_PER_NODE, PHASES, SERIES_SECONDS, ZONE_COUNT, read_layout

BARE_RATE = 20
# The bare payments also measure this long without load.
IDLE_SECONDS = 20
PROFILE_SECONDS = 20
MAX_LOG_BYTES = 400_000


class Machine:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.layout = read_layout(arguments.layout)
        self.index: int = arguments.index
        self.role, self.role_index = self.layout.get_role(self.index)
        self.node_ids = self.layout.list_node_ids(self.index) if self.role == "server" else range(0)
        self.work_directory: pathlib.Path = arguments.work_directory
        self.binary = str(arguments.binary_directory / "handoffdb")
        first_nodes = (self.layout.list_node_ids(index)[0] for index in self.layout.list_counterparts(self.index))
        self.endpoints = "--endpoints=" + ",".join(map(self.layout.format_node_address, first_nodes))

    def start_process(self, name: str, *command: object, **environment: str) -> subprocess.Popen[bytes]:
        with open(self.work_directory / f"{name}.out", "a") as output, open(self.work_directory / f"{name}.log", "a") as log:
            process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=output, stderr=log, env=os.environ | environment)
        (self.work_directory / f"{name}.pid").write_text(str(process.pid))
        return process

    def record_event(self, name: str, **fields: object) -> None:
        with open(self.work_directory / "events.out", "a") as output:
            print(json.dumps({"time": round(time.time(), 3), "event": name, **fields}), file=output)

    def run_command(self, name: str, *command: object) -> int:
        start_time = time.time()
        exit_code = self.start_process(name, self.binary, *command, self.endpoints).wait()
        self.record_event(name, seconds=round(time.time() - start_time, 3), exit_code=exit_code)
        return exit_code

    def sleep_until(self, offset_seconds: float) -> None:
        time.sleep(max(self.arguments.start_time + offset_seconds - time.time(), 0))

    def start_node(self, node_id: int) -> None:
        address, http_address = (f"0.0.0.0:{text.split(':')[1]}" for text in (self.layout.format_node_address(node_id), self.layout.format_http_address(node_id)))
        self.start_process(
            f"node-{node_id}", self.binary, "server", "--cluster-id=wallet", f"--node-id={node_id}", f"--data-dir={self.arguments.data_directory}/{node_id}",
            f"--listen={address}", f"--http-address={http_address}", "--insecure", "--cache-size=1GiB",
            f"--initial-nodes-file={self.work_directory}/nodes.txt", f"--split-keys-file={self.work_directory}/split-keys.txt", GOMAXPROCS="2")
        self.record_event("started", node=node_id)

    def start_programs(self) -> int:
        """Starts the sampler and, on a server, the nodes. It is repeated after a power loss."""
        layout = self.layout
        self.work_directory.mkdir(parents=True, exist_ok=True)
        if self.role == "server":
            (self.work_directory / "nodes.txt").write_text("".join(
                f"{node_id}={layout.format_node_address(node_id)}@zone{layout.get_zone(index)}\n"
                for index in range(layout.server_count) for node_id in layout.list_node_ids(index)))
            partition_count = layout.server_count * layout.nodes_per_server * PARTITIONS_PER_NODE
            (self.work_directory / "split-keys.txt").write_bytes(subprocess.check_output([self.binary, "bench", "split-keys", f"--partitions={partition_count}"]))
            self.arguments.data_directory.mkdir(parents=True, exist_ok=True)
            for node_id in self.node_ids:
                self.start_node(node_id)
            self.start_process(
                "bare", self.arguments.binary_directory / "bare", "serve", ":" + layout.format_bare_address(self.index).split(":")[1],
                self.arguments.data_directory / "bare", *map(layout.format_bare_address, layout.list_counterparts(self.index)[1:]))
        self.start_process("sampler", sys.executable, *sys.argv[:-1], "sample")
        return 0

    def sample_machine(self) -> int:
        addresses = {node_id: "127.0.0.1:" + self.layout.format_http_address(node_id).split(":")[1] for node_id in self.node_ids}
        sampler.record_samples(self.work_directory / "samples.out", self.work_directory, addresses)
        return 0

    def found_cluster(self) -> int:
        if self.role != "operator":
            return 0
        return (self.run_command("init", "cluster", "init", "--timeout=90s") or self.run_command("founded", "node", "wait", "--caught-up", "--timeout=90s"))

    def run_payments(self, phase: str, *flags: str) -> int:
        if self.role != "driver":
            return 0
        return self.run_command(
            phase, "bench", "payments", "--output=json", "--data-set=wallet", f"--phases={phase}",
            f"--shard-count={self.layout.driver_count}", f"--shard-index={self.role_index}", *flags)

    def load_accounts(self) -> int:
        return self.run_payments("load", f"--accounts={self.layout.account_count}")

    def create_feed(self) -> int:
        return self.run_command("feed-create", "feed", "create", "all", "", "", "--timeout=90s") if self.role == "operator" else 0

    def restart_node(self, node_id: int) -> None:
        process_id = (self.work_directory / f"node-{node_id}.pid").read_text()
        os.kill(int(process_id), signal.SIGTERM)
        while pathlib.Path("/proc", process_id, "cwd").exists():
            time.sleep(0.01)
        self.record_event("stopped", node=node_id)
        self.start_node(node_id)

    def run_server(self) -> int:
        (self.work_directory / "fast-time").write_text(str(self.arguments.start_time + PHASES["restart 0"] - 1))
        if self.index % 10 == 0:
            self.sleep_until(PHASES["large transaction"] - PROFILE_SECONDS - SERIES_SECONDS)
            address = self.layout.format_http_address(self.node_ids[0])
            urllib.request.urlretrieve(f"http://{address}/debug/pprof/profile?seconds={PROFILE_SECONDS}", self.work_directory / "cpu.prof")
        self.sleep_until(PHASES[f"restart {self.layout.get_zone(self.index)}"] + DRAIN_SECONDS)
        with concurrent.futures.ThreadPoolExecutor(len(self.node_ids)) as pool:
            list(pool.map(self.restart_node, self.node_ids))
        return 0

    def run_driver(self) -> int:
        layout = self.layout
        start_text = datetime.datetime.fromtimestamp(self.arguments.start_time, datetime.UTC).isoformat()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            payments = pool.submit(
                self.run_payments, "run", f"--rate={layout.payments_per_second / layout.driver_count}", f"--hot-payee-rate={layout.hot_payee_rate}",
                f"--switch-interval={layout.driver_count * 3600 / layout.switches_per_hour}s", f"--start-time={start_text}",
                f"--duration={PHASES['end'] + 0.5}s", f"--series-interval={SERIES_SECONDS}s")
            self.sleep_until(-IDLE_SECONDS)
            self.start_process(
                "bare", self.arguments.binary_directory / "bare", "probe", BARE_RATE, f"{PHASES['end'] + IDLE_SECONDS}s",
                *map(layout.format_bare_address, range(layout.server_count)))
            return payments.result() or self.run_payments("verify")

    def run_reader(self) -> int:
        return self.run_command(
            "feed", "bench", "feed", "--output=json", "--feed=all", f"--shard-count={self.layout.reader_count}", f"--shard-index={self.role_index}",
            f"--duration={self.arguments.start_time + PHASES['end'] - time.time():.0f}s", f"--series-interval={SERIES_SECONDS}s")

    def run_operator(self) -> int:
        def run_at(offset_seconds: int, name: str, *command: str) -> int:
            self.sleep_until(offset_seconds)
            return self.run_command(name, *command)

        def upgrade_zones() -> None:
            for zone in range(ZONE_COUNT):
                offset_seconds = PHASES[f"restart {zone}"]
                run_at(offset_seconds, f"drain-{zone}", "node", "drain", f"--zone=zone{zone}", f"--timeout={DRAIN_SECONDS}s")
                run_at(offset_seconds + DRAIN_SECONDS + 2, f"wait-{zone}", "node", "wait", "--caught-up", "--timeout=25s")
                self.run_command(f"undrain-{zone}", "node", "undrain", f"--zone=zone{zone}", "--timeout=4s")

        background = ("--output=json", "--background-rate=100", "--accounts=20000", f"--hot-payee-rate={self.layout.hot_payee_rate}")
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            pool.submit(run_at, PHASES["storm"], "storm", "bench", "storm", *background)
            pool.submit(run_at, PHASES["large transaction"], "large-txn", "bench", "large-txn", "--cleanup-duration=2s", *background)
            pool.submit(upgrade_zones)
            for phase in "crash return", "zone return":
                pool.submit(run_at, PHASES[phase], phase.replace(" ", "-"), "node", "wait", "--caught-up", "--timeout=50s")
            for offset_seconds in range(7, PHASES["end"], 15):
                run_at(offset_seconds, "diagnose", "diagnose", "--output=json", "--limit=3")
        return 0

    def run_schedule(self) -> int:
        return {"server": self.run_server, "driver": self.run_driver, "reader": self.run_reader, "operator": self.run_operator}[self.role]()

    def collect_results(self) -> int:
        """Compresses the results, and the end of each log, into the output directory."""
        self.arguments.output_directory.mkdir(parents=True, exist_ok=True)
        for path in self.work_directory.iterdir():
            if path.suffix in (".out", ".prof", ".log") and (content := path.read_bytes()):
                (self.arguments.output_directory / f"{path.name}.gz").write_bytes(gzip.compress(content[-MAX_LOG_BYTES:] if path.suffix == ".log" else content))
        return 0


STEPS = {
    "start": Machine.start_programs, "found": Machine.found_cluster, "load": Machine.load_accounts, "feed": Machine.create_feed,
    "run": Machine.run_schedule, "collect": Machine.collect_results, "sample": Machine.sample_machine,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for flag in "--layout", "--binary-directory", "--data-directory", "--work-directory", "--output-directory":
        parser.add_argument(flag, type=pathlib.Path, required=True)
    parser.add_argument("--index", type=int, required=True, help="index of this machine in the layout")
    parser.add_argument("--start-time", type=int, help=f"Unix time at which the payments of the step run begin, a multiple of {SERIES_SECONDS}")
    parser.add_argument("step", choices=STEPS, help="must be the last argument")
    parsed_arguments = parser.parse_args()
    sys.exit(STEPS[parsed_arguments.step](Machine(parsed_arguments)))
