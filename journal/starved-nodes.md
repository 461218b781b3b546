# Nodes that lack CPU time

The drain has since changed; see [drain-preemption.md](drain-preemption.md).

A node beside busy loops kept its leaders, and one under a quota reported "network is slow". The figures are single runs of
`e2e/starvation/run.sh` on four CPUs of a shared machine, so the driver had only one.

## The signal

Milliseconds per second, summed over the threads' `schedstat`, at half of the capacity:

| Node | Running | Waiting |
|---|---|---|
| Healthy, one core | 660 to 840 | 300 to 980 |
| Beside seven busy loops | 355 to 485 | 550 to 1,280 |
| Quota of 25% | 250 | 1,240 to 1,630 |

Throttling shows as waiting, so no cgroup file is read. Two guesses were wrong. Waiting alone does not identify a starved node,
since its threads wait for each other; it is therefore capped by the CPU time that the node has not used. And seven loops leave
about 45% of the core, not an eighth, probably because the scheduler groups processes by session.

| `payments` | Before | After |
|---|---|---|
| Busy loops | Keeps its leaders; slowest 1,015 ms | Sheds them in 2.08 s; slowest 99 ms |
| Quota | Sheds them in 0.63 s, blaming the network; slowest 340 ms | Sheds them in 1.47 s; slowest 773 ms |
| Loops on all nodes | Not run | No degradation |

The quota case is slower than the misdiagnosis was, since four CPU samples take 1.2 s. Shorter samples are untried.

The detector had 176 lines and 8 constants in `degradation.go`. It gains about 80 lines and 4 constants, and the handoff one
constant. No detector became redundant.

## The drain

| Simulated active storm at 25% of a core, seed 1 | Drain | Slowest commit |
|---|---|---|
| The copy as bulk work | 6.6 s | 4.6 s |
| The copy before requests, ordered by load per byte (kept) | 3.5 s | 2.9 s |
| That, and parking the statements of started transactions | 4.0 s | 3.7 s |

The order was not measured by itself. A commit waits for its transaction's last statement, and so for most of the drain. An idle
drain takes 0.5 s on a whole simulated core, so a slowest commit of 1 s at a quarter probably needs a cheaper copy.

Real processes showed no gain. With busy loops, the slowest commit took 33 s before (disturbed: 7.7% steal time) and 34 s with
the copy first, and 58,978 and 59,717 of 60,000 transactions survived. With the quota it took 27 s, and 59,551 survived. Those
runs preceded a working detector. The cause was not traced; the driver's single CPU may be part of it.
