# Baseline

The first commit that does the main job is `ebc7c74`: `demo` ran payments on three
real processes while leaders moved, and verified them, on its first attempt.

Figures of that commit, one run each, three nodes on one 32-core machine that other
work was loading (load average 14 to 43), so the latencies are pessimistic:

| Command | Result |
|---|---|
| `demo` | 3,503 payments, 47 switches, 0 aborts, pause median 4.5 ms, longest 10.6 ms |
| `bench payments --rate 3000 --switch-interval 100ms --duration 10s` | 0 failed, 0 switch aborts, 99 switches, pause p50 4.1 ms and p99 11.9 ms, 1.22 ms of CPU per payment |
| `bench payments --duration 10s` | 22,877 payments/s, 3,648 per core-second, p50 15.8 ms, p99 186 ms |
| `bench storm` (two runs) | 60,000 of 60,000 survived; drain 1,898 and 789 ms; slowest commit 908 and 336 ms |
| `bench large-txn` | Committed at 68 MB/s, pause 5.3 ms, 526 MB of extra memory |

The simulator did not exist yet. It later found several bugs in this commit, two of
which could damage a replica; see `simulator.md`.

## Against the final commit

`bench payments --duration 10s`, alternating on a quiet 32-core machine:

| | `ebc7c74` | `b8a21a2` |
|---|---|---|
| Payments per server core-second | 2,869, 3,192, 3,052 | 4,017, 4,076, 3,957 |
| Payments/s | 33,688, 31,304, 35,708 | 44,327, 44,286, 32,790 |
| p99, ms | 59, 150, 54 | 37, 36, 60 |

The third pair ran while the host was contended. In an earlier comparison, against `4c6c1bf`, the
switch pause was unchanged: p99 7.0, 5.4 and 4.8 ms before, and 7.3, 4.4 and 5.0 ms after.

Four large transactions at once delay a small commit by 116 to 209 ms at `b8a21a2`. Two quiet runs
before the memtable was doubled gave 81 and 103 ms, so that change is the suspect. It was not reverted
to test this.
