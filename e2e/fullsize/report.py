#!/usr/bin/env python3
"""Prints the tables of a run as Markdown.

Usage: report.py LAYOUT_FILE START_TIME OUTPUT_DIRECTORY..., where the name of each directory ends with its machine's index.
"""

import base64
import collections
import gzip
import itertools
import json
import pathlib
import re
import sys
import zlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from layout import DRAIN_SECONDS, LOST_ZONE, PHASES, SERIES_SECONDS, ZONE_COUNT, read_layout

Record = dict[str, Any]
Sums = collections.defaultdict[str, float]
SERVER_PHASES = ("admission", "queue", "lock_wait", "execution", "replication", "idle")
# A fault takes effect and is noticed within this time.
MAX_DETECTION_SECONDS = 3
STEPS = ("driver_us", "retry_us", "statement_us", "commit_us")

layout = read_layout(pathlib.Path(sys.argv[1]))
start_time = int(sys.argv[2])
directories = {int(re.findall(r"\d+", path)[-1]): pathlib.Path(path) for path in sys.argv[3:]}
windows = {name: (PHASES[name], PHASES[successor]) for name, successor in itertools.pairwise(PHASES)}


def read_text(index: int, name: str) -> str:
    path = directories[index] / f"{name}.out.gz"
    return gzip.decompress(path.read_bytes()).decode() if path.exists() else ""


def read_records(index: int, name: str) -> list[Record]:
    """Times become offsets from start_time. A line that a power loss has cut is skipped."""
    records = [json.loads(line) for line in read_text(index, name).splitlines() if line.endswith("}") and line.count('"time"') == 1]
    return [record | {"time": record["time"] - start_time} for record in records]


def list_machines(role: str) -> list[int]:
    return [index for index in sorted(directories) if layout.get_role(index)[0] == role]


samples = {index: read_records(index, "samples") for index in directories}
events = {index: read_records(index, "events") for index in directories}
reports = {index: json.loads(text) for index in list_machines("driver") if (text := read_text(index, "run"))}
bare_rows = [[int(field) for field in line.split()] for index in list_machines("driver") for line in read_text(index, "bare").splitlines()]


def decode_histogram(text: str) -> Iterator[tuple[int, int]]:
    """Yields the microseconds and counts of HdrHistogram's compressed V2 encoding with three digits."""
    index = number = shift = 0
    for byte in zlib.decompress(base64.b64decode(text)[8:])[40:]:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            count, number, shift = (number >> 1) ^ -(number & 1), 0, 0
            if count > 0:
                yield (index if index < 2048 else (index % 1024 + 1024) << (index // 1024 - 1)), count
            index += max(-count, 1)


def get_percentiles(counts: collections.Counter[Any], *shares: float) -> list[float]:
    values = sorted(counts)
    totals = list(itertools.accumulate(counts[value] for value in values))
    return [next((value for value, total in zip(values, totals) if total >= share * totals[-1]), 0) for share in shares]


def format_cell(value: object) -> str:
    if not isinstance(value, int | float):
        return str(value)
    return f"{value:,.0f}" if isinstance(value, int) or value >= 100 else f"{value:.1f}" if value >= 1 else f"{value:.2f}"


def print_table(title: str, header: str, rows: Iterable[Iterable[object]]) -> None:
    print(f"\n### {title}\n\n| {header} |\n|---|{'--:|' * header.count('|')}")
    for row in rows:
        print("| " + " | ".join(map(format_cell, row)) + " |")


def list_points(index: int, window: tuple[int, int]) -> list[Record]:
    return list(reports[index]["series"][window[0] // SERIES_SECONDS:window[1] // SERIES_SECONDS])


def count_latencies(indexes: Iterable[int], window: tuple[int, int]) -> collections.Counter[int]:
    counts: collections.Counter[int] = collections.Counter()
    for index in indexes:
        for point in list_points(index, window):
            counts.update(dict(decode_histogram(point["histogram"])))
    return counts


def sum_increases(indexes: Iterable[int], window: tuple[int, int]) -> Sums:
    """Sums the increases of the machines' and nodes' counters. One that has fallen belongs to a new process."""
    sums: Sums = collections.defaultdict(float)
    for index in indexes:
        previous: dict[object, dict[str, float]] = {}
        for sample in samples[index]:
            if "gauges" in sample or not window[0] - 1 < sample["time"] < window[1] + SERIES_SECONDS - 1:
                continue
            sources = {sample["node"]: sample["counters"]} if "node" in sample else {"machine": sample["cpu"] | sample["tcp"]}
            for name, seconds in sample.get("processes", {}).items():
                kind = "probe" if name in ("bare", "sampler") else "program"
                sources[name] = {f"{kind}_{field}": value for field, value in zip(("user", "system", "runnable"), seconds)}
            for source, counters in sources.items():
                if source in previous:
                    for name, value in counters.items():
                        sums[name] += max(value - previous[source].get(name, 0), 0)
                previous[source] = counters
    return sums


def describe_machine(index: int, window: tuple[int, int]) -> str:
    sums = sum_increases([index], window)
    return f"{index} ({100 * sums['steal'] / max(sums['busy'] + sums['steal'], 1e-9):.0f}% steal)"


def list_bare_percentiles(window: tuple[int, int]) -> list[float]:
    counts = collections.Counter((read + commit) / 1000 for second, read, commit, _ in bare_rows if window[0] <= second - start_time < window[1])
    return get_percentiles(counts, 0.5, 0.99)


def list_latency_row(name: str, window: tuple[int, int]) -> list[object]:
    points = [point for index in reports for point in list_points(index, window)]
    percentiles = [value / 1000 for value in get_percentiles(count_latencies(reports, window), 0.5, 0.99, 1)]
    tails = {index: get_percentiles(count_latencies([index], window), 0.99)[0] / 1000 for index in reports}
    return [
        name, sum(point["committed"] for point in points) // (window[1] - window[0]), sum(point["failed"] for point in points),
        *percentiles, *list_bare_percentiles(window), " / ".join(map(format_cell, get_percentiles(collections.Counter(tails.values()), 0.5, 0.9, 1))),
        describe_machine(max(tails, key=tails.__getitem__), window)]


def list_step_row(name: str, window: tuple[int, int]) -> list[object]:
    """Has the means of the latency class of the median, and of the classes from that of the p99."""
    classes = [sums for index in reports for point in list_points(index, window) for sums in point.get("steps", [])]
    counts: collections.Counter[int] = collections.Counter()
    for sums in classes:
        counts[sums["below_ms"]] += sums["count"]
    median_bound, tail_bound = get_percentiles(counts, 0.5, 0.99)
    row: list[object] = [name]
    for selected in [sums for sums in classes if sums["below_ms"] == median_bound], [sums for sums in classes if sums["below_ms"] >= tail_bound]:
        row += [sum(sums[step] for sums in selected) / sum(sums["count"] for sums in selected) / 1000 for step in STEPS]
    return row


def list_leader_row(name: str, window: tuple[int, int]) -> list[object]:
    sums = sum_increases(list_machines("server"), window)
    count = sum(value for key, value in sums.items() if key.startswith(("commits_total", "aborts_total")))
    slow_count = sums["slow_transactions_total"]
    return [
        name, *(1000 * sums[f'transaction_phase_seconds_total{{phase="{phase}"}}'] / count for phase in SERVER_PHASES),
        1000 * sums["log_sync_duration_seconds_sum"] / sums["log_sync_duration_seconds_count"], 100 * slow_count / count,
        " / ".join(format_cell(1000 * sums[f'slow_transaction_phase_seconds_total{{phase="{phase}"}}'] / max(slow_count, 1)) for phase in SERVER_PHASES),
        int(sums['takeovers_total{kind="planned"}']), int(sums['takeovers_total{kind="unplanned"}'])]


def list_use_row(role: str, name: str, window: tuple[int, int]) -> list[object]:
    sums = sum_increases(list_machines(role), window)
    total = sums["busy"] + sums["idle"] + sums["io_wait"] + sums["steal"]
    program, probe = sums["program_user"] + sums["program_system"], sums["probe_user"] + sums["probe_system"]
    shares = sums["program_user"], sums["program_system"], probe, sums["busy"] - program - probe, sums["steal"], sums["io_wait"], sums["idle"], sums["program_runnable"]
    count = sum(point["committed"] for index in reports for point in list_points(index, window))
    return [name, *(100 * share / total for share in shares), 1e6 * program / count, sums["OutSegs"] / count, 100 * sums["RetransSegs"] / sums["OutSegs"]]


def find_last_time(index: int, node_id: int, window: tuple[int, int], is_pending: Callable[[Record], object]) -> float | None:
    """Returns when is_pending last ceased to hold for the node's gauges in window, or None if it never held there."""
    end_time, was_pending = None, False
    for sample in samples[index]:
        if sample.get("node") == node_id and "gauges" in sample and sample["time"] < window[1]:
            if was_pending and sample["time"] >= window[0]:
                end_time = sample["time"]
            was_pending = bool(is_pending(sample["gauges"]))
    return window[1] if was_pending else end_time


def find_failover_time(index: int, node_id: int, fault_time: int) -> float | None:
    """Returns when the node knew all leaders again, if it lost some to the fault. Later switches also hide a leader briefly."""
    is_leaderless = False
    for sample in samples[index]:
        if sample.get("node") == node_id and sample.get("gauges") and sample["time"] >= fault_time:
            if sample["gauges"].get("leaderless_replicas"):
                is_leaderless = True
            elif is_leaderless:
                return float(sample["time"])
        if sample["time"] > fault_time + MAX_DETECTION_SECONDS and not is_leaderless:
            break
    return None


def list_completion_row(name: str, window: tuple[int, int], times: Iterable[tuple[float | None, int]], origin: float) -> list[object]:
    durations = sorted((time - origin, index) for time, index in times if time is not None)
    last_machines = list(dict.fromkeys(index for _, index in reversed(durations)))[:3]
    percentiles = get_percentiles(collections.Counter(duration for duration, _ in durations), 0.5, 0.9, 1)
    return [name, len(durations), *map(float, percentiles), ", ".join(describe_machine(index, window) for index in last_machines)]


def list_completion_rows() -> Iterator[list[object]]:
    """Times count from the start of each phase, or from its SIGTERM."""
    def list_gauge_row(name: str, indexes: list[int], window: tuple[int, int], is_pending: Callable[[Record], object]) -> list[object]:
        times = ((find_last_time(index, node_id, window, is_pending), index) for index in indexes for node_id in layout.list_node_ids(index))
        return list_completion_row(name, window, times, window[0])

    def list_event_row(name: str, event_name: str, window: tuple[int, int], field: str, origin: float) -> list[object]:
        times = ((event[field], index) for index in events for event in events[index] if event["event"] == event_name and window[0] <= event["time"] < window[1])
        return list_completion_row(name, window, times, origin)

    def is_recovering(gauges: Record) -> object:
        return gauges.get('replicas{state="recovering"}', True)

    def has_absent_replicas(gauges: Record) -> object:
        return gauges.get("partitions_with_learners") or gauges.get("lagging_followers")

    servers = list_machines("server")
    yield list_event_row("load", "load", (-3600, 0), "seconds", 0)
    for zone in range(ZONE_COUNT):
        start, end = windows[f"restart {zone}"]
        members, restart = [index for index in servers if layout.get_zone(index) == zone], (start + DRAIN_SECONDS, end)
        yield list_gauge_row(f"zone {zone}: no leaders", members, (start, restart[0]), lambda gauges: gauges.get("leaders"))
        yield list_event_row(f"zone {zone}: exited", "stopped", restart, "time", restart[0])
        yield list_gauge_row(f"zone {zone}: recovered", members, restart, is_recovering)
        yield list_gauge_row(f"zone {zone}: followers current", servers, restart, has_absent_replicas)
    survivors = [index for index in servers if layout.get_zone(index) != LOST_ZONE]
    for fault, recovery, observers in ("crash", "crash return", servers), ("zone loss", "zone return", survivors):
        times = ((find_failover_time(index, node_id, PHASES[fault]), index) for index in observers for node_id in layout.list_node_ids(index))
        yield list_completion_row(f"{fault}: all leaders known", windows[fault], times, PHASES[fault])
        yield list_gauge_row(f"{recovery}: recovered", servers, windows[recovery], is_recovering)
        yield list_gauge_row(f"{recovery}: followers current", servers, windows[recovery], has_absent_replicas)
    yield list_event_row("verify", "verify", (PHASES["end"], 3600), "seconds", 0)


def print_rows(title: str, header: str, list_row: Callable[[str, tuple[int, int]], list[object]]) -> None:
    print_table(title, "Phase | " + header, itertools.starmap(list_row, windows.items()))


print("Bare payments without load: p50 {} ms, p99 {} ms.".format(*map(format_cell, list_bare_percentiles((-3600, -1)))))
print_rows("Payments, ms", "Per second | Failed | p50 | p99 | Slowest | Bare p50 | Bare p99 | p99 by driver: 50% / 90% / last | Last driver", list_latency_row)
print_rows("Steps in the client, mean ms", "Typical: driver | retries | read | commit | Slowest 1%: driver | retries | read | commit", list_step_row)
print_rows("Phases on a leader, mean ms", " | ".join(SERVER_PHASES) + " | One sync | Slow, % | Their phases | Switches | Failovers", list_leader_row)
for machine_role in "server", "driver":
    print_rows(
        f"Cores of the {machine_role}s, %", "User | System | Probes | Other | Steal | Disk wait | Idle | Run queue | µs per payment | Segments per payment | Resent, %",
        lambda name, window: list_use_row(machine_role, name, window))
print_table("Completion, s", "Step | Count | 50% | 90% | Last | Last machines", list_completion_rows())
