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
