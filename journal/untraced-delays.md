# Delays that had no known cause

`bench regions` ran with half of its nodes and the same load and replicas per node, on eight CPUs:
`--nodes 5 --partitions 1000 --accounts 1000000 --rate 1500 --transactions 30000 --clients 50`. A temporary build printed
each slow payment's arrival, and each loop's leaders, CPU time and entries.

## "1.3 to 2.8 s while the transactions open": the benchmark's attribution

A payment belongs to the phase of its arrival, and the cut followed the phase `setup` at once. In a traced run, all 33 payments of that phase
above 150 ms had arrived in its last 70 ms, and so were in flight at the cut. Opening the transactions delayed none, and `evacuate`, which opens
as many, has no such payment. The phase `blackhole` now begins 250 ms before the cut.

**The slowest payment in a city's loss was therefore understated.** In 24 runs, the slowest of those in flight took 1.1 to 1.3 s in 16, and 2.3 to
2.6 s in 8. The first is the benchmark's delay of the resubmission. The second fits a wait for the locks of a lost client, which was not traced.

## The partial return: a burst of promotions

Both nodes of region a are promoted in every partition at once. In the trace, the node that led 882 of the 1,000 partitions rose from 1.0 to 1.7 of its
two cores for half a second, and its unapplied entries grew sixfold. In three traced runs, all but four of the slow payments arrived in the first 0.4 s.
With format version 5 they also need region c, so each of their commits starts from 39 ms instead of 13 ms. I could not confirm a regression beyond that:
the p99 was 262 ms with 1adb5090, and 165, 166 and 188 ms with version 5. With four such clusters on one machine it was 209 to 610 ms in 24 runs.

That node led so many since its peer in region b lost most elections. Before the loss, each node of region a led only on one of its two loops,
because both the loop and the order of campaigns follow the partition ID modulo 2. Neither was changed.

**Not explained:** in 2 of 27 runs, a few payments waited until 1.6 to 1.7 s after the return, the longest for 1.6 s. That is when the catch-up
ended in the traced one, in which the controller had also just moved eight leaders. No run that recorded the waiting requests showed it.

## A city's loss of 12 s: not reproduced

It was seen once, at a load average of up to 110 on 32 cores. The slowest of 29 runs took 2.6 s.

## The evacuation that failed 1,756 payments: not reproduced

The nodes and the driver were stopped independently, for random periods of 30 ms on average, to imitate steal time. `--transactions` was 20,000.

| Share of time stopped | Build | p99 of the control; after the drain, ms | Slowest after the drain, ms | Failed |
|---|---|---|---|---|
| 0 | 1adb5090 | 42; 41 | 108 | 0 |
| 22% | 1adb5090 | 229; 332 | 598 | 0 |
| 22% | Version 5 | 229; 224 | 400 | 0 |
| 55% | 1adb5090 | 1,075; 2,017 | 3,099 | 0 |

The failed run's control had a p99 of 48 ms, so its 22% cannot have been spread evenly: it came after the control, and was higher then. After the drain, the
servers need 45% more CPU time than in the control, since the open payments double the rate, and four of ten nodes lead everything. Stops
of 55% give that run's latencies, but not its refusals. An overload of region b is therefore likely, and not shown.

## A base copy's p99 of 1.2 to 2.8 s: an overload by the archive's log

One node on two CPUs had 470 MB of rows and 15,000 payments/s for 6 s. The earlier runs had shared their CPUs with other programs, and their controls had no archive.

| p99, ms | No archive | Base copy | Archive without a base copy |
|---|---|---|---|
| CPUs of its own, 1adb5090 | 37 | 156, 158 | |
| CPUs of its own, version 5 | 38 | 110, 73 | |
| Beside two busy loops, 1adb5090 | 4,837 | 2,065, with 24,726 failed | 2,884 |
| Beside two busy loops, version 5 | 120 | 2,204, with 21,255 failed | 2,660 |

Beside the loops the node gets 0.7 cores, and the payments alone need 0.6. With the archive it stays at 0.7, and the latency grows linearly from the start, as in any
overload. That happens without a base copy too, so the cause is the steady cost of logging, reading and compressing the changes. A stricter pacer of the copy would not have helped,
and none was built.

A later profile of one node at 5,000 payments/s, with 28% steal, found nothing to remove. The archive raised its CPU time from 110 to 122 µs per payment. Compression was 2.5% of the
node's time, reading the changes 1.7%, merging them 1.5%, and logging them 0.8%. Only the first three could yield to payments, and the archive would then lag just when an overload makes a
failure likely. A node needs that tenth as spare capacity.
