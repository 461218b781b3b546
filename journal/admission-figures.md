# Figures after permits, the scheduler and the new memtables

All runs are of commit 4871b90 and verified their data. `docs/performance.md` has the ranges; this file has what they hide.

## Sharing the machine

To get three runs of each case in the time, three lanes of nine CPUs ran side by side, and three five-minute outages ran
on the other five CPUs. All six clusters synced to one disk. That changes results: the p99 of a switch's pause was 21.1, 18.7
and 21.4 ms there, and 4.2, 5.5 and 4.8 ms alone. I guessed that the storm's slowest commits were inflated too, and was wrong. Repeated
while tests ran on two other CPUs, the active storm gave 127, 198 and 99 ms, and three drains 134, 158 and 116 ms.

## Against 327380f, alternating on the idle machine

| | 327380f | 4871b90 |
|---|---|---|
| Saturated, 10 s, per core-second | 3,643, 3,442, 3,616 | 5,328, 5,301, 5,440 |
| Its payments/s | 50,847, 48,349, 50,659 | 71,051, 71,518, 74,270 |
| `--rate 750 --partitions 150`, per core-second, beside tests on two CPUs | 335, 336, 316 | 419, 432, 418 |
| Switch pause p99, ms | 5.4, 5.4, 5.1 | 4.2, 5.5, 4.8 |

The driver of 4871b90 also collects garbage less often, which raises its rate and so the servers' batches. A commit that
differs from 327380f only in paths gave 4,140 to 4,190 per core-second on an earlier day, so the machine itself varies.

## What got worse

None of these ran beside the old build, and none was profiled.

- `large-txn`: extra memory 258, 228 and 237 MB against 168 to 175, although the figure now excludes memtables. It includes a block
  cache of up to 64 MiB. The slowest small commit took 101, 178 and 76 ms against 28 to 44, in the write phases.
- `double-switch`: slowest commit 53 to 56 ms against 22 to 27.
- 50 ms of delay on one node: 1.14, 1.20 and 1.26 s against 0.7 to 1.1. The leaders moved after 0.3 s. The rate was higher.
- A disk at 20 operations/s: 479, 1,369 and 749 ms against 588 to 660. The three faults hit one cluster in turn, so the later
  nodes had more leaders, and the machines had spikes of up to 443 ms outside the faults.

## Refusals after a second crash

The partitions resumed after 1.11, 1.07 and 1.01 s, but 15,665, 13,792 and 11,586 payments were then refused as overloaded.
A node treats 1.5 s of saturation as a lasting overload, and the backlog of the stall probably lasts that long on two nodes.

## The promise check

38 of 39 scenarios passed. In `downgrade`, a released gateway refused a commit with a ceiling, the recorder took that for an
abort, and its own late resend committed the transaction after the upgrade. That release tells the caller to roll back after
such a refusal; `docs/gateway.md` now says so for upgrades. With a recorder that does, four further runs with both builds passed. In `overload`, two commits with a deadline of about 1 s ended with an
unknown outcome although no fault was injected.

One of three four-minute absences counted one cancelled attempt. It belongs to no phase's payments, so presumably to a prober.
