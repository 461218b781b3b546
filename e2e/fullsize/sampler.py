"""Records the use of one machine and the metrics of its nodes, as JSON lines."""

import contextlib
import http.client
import json
import os
import pathlib
import re
import time
import urllib.request

# Gauges are recorded when they change, and counters once per COUNTER_SECONDS.
GAUGES = {
    "ready", "leaders", "leaderless_replicas", "partitions_with_learners", "lagging_followers", "degraded", 'replicas{state="recovering"}',
}
COUNTER_PATTERN = re.compile(r"commits_total|aborts_total|transaction_phase|slow_transaction|log_sync.*_(sum|count)|takeovers|contexts_|switch_|requests_shed")
COUNTER_SECONDS = 5
FAST_INTERVAL_SECONDS = 0.2


def fetch_metrics(address: str) -> dict[str, float]:
    """Returns nothing if the node does not answer within a second."""
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=1) as response:
            return {name: float(value) for name, value in re.findall(r"^handoffdb_(\S+) (\S+)$", response.read().decode(), re.M)}
    except (OSError, http.client.HTTPException):
        return {}


def read_process_seconds(process_id: str) -> list[float]:
    """Returns the user and system time, and the time in the run queue. They are 0 after an exit."""
    with contextlib.suppress(OSError):
        directory = pathlib.Path("/proc", process_id)
        ticks = (directory / "stat").read_text().split()[13:15]
        wait_time = sum(int(path.read_text().split()[1]) for path in directory.glob("task/*/schedstat")) / 1e9
        return [int(count) / os.sysconf("SC_CLK_TCK") for count in ticks] + [round(wait_time, 3)]
    return [0, 0, 0]


def read_machine_use(process_directory: pathlib.Path) -> dict[str, object]:
    def read_rows(path: str) -> list[list[str]]:
        return [line.split() for line in pathlib.Path(path).read_text().splitlines()]

    user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = (int(count) / os.sysconf("SC_CLK_TCK") for count in read_rows("/proc/stat")[0][1:9])
    tcp_names, tcp_counts = (row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp:")
    tcp = dict(zip(tcp_names, tcp_counts))
    return {
        "cpu": {"busy": round(user + nice + system + interrupt + soft_interrupt, 2), "idle": idle, "io_wait": io_wait, "steal": steal},
        "tcp": {name: int(tcp[name]) for name in ("InSegs", "OutSegs", "RetransSegs")},
        "processes": {path.stem: read_process_seconds(path.read_text()) for path in process_directory.glob("*.pid")},
    }


def record_samples(output_path: pathlib.Path, process_directory: pathlib.Path, http_addresses: dict[int, str]) -> None:
    """Runs for ever. Gauges are polled faster from the Unix time in the file fast-time of process_directory."""
    previous_gauges: dict[int, dict[str, float]] = {}
    previous_period = 0
    fast_path = process_directory / "fast-time"
    with output_path.open("a", buffering=1) as output:
        while True:
            interval = FAST_INTERVAL_SECONDS if fast_path.exists() and float(fast_path.read_text() or "inf") < time.time() else 1
            time.sleep(interval - time.time() % interval)
            period = int(time.time() // COUNTER_SECONDS)
            if period != previous_period:
                print(json.dumps({"time": round(time.time(), 2), **read_machine_use(process_directory)}), file=output)
            for node_id, address in http_addresses.items():
                metrics = fetch_metrics(address)
                record = {"time": round(time.time(), 2), "node": node_id}
                if (gauges := {name: value for name, value in metrics.items() if name in GAUGES}) != previous_gauges.get(node_id):
                    previous_gauges[node_id] = gauges
                    print(json.dumps({**record, "gauges": gauges}), file=output)
                if period != previous_period and metrics:
                    print(json.dumps({**record, "counters": {name: value for name, value in metrics.items() if value and COUNTER_PATTERN.match(name)}}), file=output)
            previous_period = period
