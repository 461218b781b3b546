# Admission

This replaces the mechanisms of `overload.md`, and `overload-on-separate-machines.md` has later changes. All timed figures are single runs on eight CPUs of a shared 32-core
virtual machine, which the three one-core nodes and the driver used together, unless stated otherwise. The
machine's load average was 25 to 80, and the capacity of one workload varied by a factor of two between runs.

## Problem

The benchmark had flattered the old design. It chose the payees for `Add` by the offered rate, ran only interactive
payments from one client, and did not see the payments that were still waiting. Corrected, with phases of 4 s:

| Before | Goodput ratio | Recovery | Unknown outcomes |
|---|--:|---|--:|
| Interactive, factor 4 | 1.42 | Over 4 s | 0 |
| One-shot on two partitions, factor 4, deadline 5 s | 0.27 | Over 4 s | 95,598 |
| Interactive, 3,000 clients, factor 4, deadline 5 s | 0.31 | Over 4 s | 2,408 |

Of a burst of 60,000 calls, 54,335 failed. A ratio above 1 means that the closed loop, which measures the capacity,
spends time in lock queues and batches less.

## Mechanisms before and after

| Mechanism | Lines | Tuned constants | Now |
|---|--:|--:|---|
| Retry budget and deferred retries, `client/retry_budget.go` | 100 | 7 | Permits; one constant for a node's refusals |
| Limit per partition and backlog limit, `router/admission.go`, `client/admission.go` | 93 | 5 | Permits |
| Deferral of releases in an overload | 25 | 0 | Deleted |
| Load levels, and their exceptions for handoffs and failed leaders, `partition/load.go`, `txn.Load` | 115 | 9 | The window |
| Shedding at long lock queues, and its exception for stalled ones | 65 | 1 | Key queues |
| Bulk throttle | 106 | 6 | Scheduler |
| Pacers of status queries and fenced releases | 37 | 3 | Scheduler |
| Rate of bulk proposals, `partition/bulk.go` | 94 | 3 | A window of 125 lines |
| Background copies with their pacing | 173 | 5 | Deleted |
| **Replaced** | **808** | **39** | |
| Pause of client readers, `maxBacklog` | 20 | 1 | Kept: it bounds memory against a client that claims permits |
| The gateway's limits on calls and memory | 244 | 9 | Kept: they bound memory |
| Pacing of probes, and of calls after an outage | 70 | 7 | Kept |
| Pauses of compactions | 49 | | Kept |

| Replacement | Lines | Tuned constants |
|---|--:|--:|
| Permits: the window, the client's queue, and `Run`'s backoff | 820 | 16 |
| Scheduler: classes, shares and the bulk window | 275 | 9 |
| Key queues and deadlines | 385 | 9 |
| **Total** | **1,480** | **34** |

So the aim of fewer lines was missed, and the constants fell only a little. The old client had no queue, and half of
the new lines are one. What did go are the exceptions: nothing in admission now knows of handoffs, failovers or keys.

## Options

Only the last was built. The others were rejected by calculation.

- **Refuse at the node.** At ten times the capacity a node would refuse 45,000 requests a second. At 15 µs each on
  separate connections, that is two thirds of its core.
- **Queue at the node.** A first request on two partitions would hold locks on one while it queues on the other.
- **A window in each client, paced when it is below one.** With 3,000 clients each sleeps for 600 ms on the basis of
  one sample, so the feedback lags by that much, and so does the recovery.
- **Grants that the client asks for.** The node holds the request until it has room, so a window below one needs no
  further mechanism. It costs one more request per few transactions, and only in an overload.

The window follows Little's law instead of a controller: it is what the loop completes in the target delay. A queue
for the log or a follower shows as unapplied proposals, so it needs no signal of its own.

A burst of 60,000 and the first half second of a tenfold overload look the same, so the client must hold both.
First in, first out would then serve only old calls, and last in, first out would starve the oldest calls after every
short pause at 90% of the capacity. Hence the two classes, and the refusal of stale calls only after 2 s.

## What failed

| Step | Observation | Cause and change |
|---|---|---|
| First window | Grew without bound at a base latency of 100 ms, in a unit test | The smoothing time was fixed, and shorter than the target delay. It is now ten target delays |
| First queue | Ratios of 0.05–0.08 at factor 10, one-shot on two partitions | 35,000 goroutines waited for the queue's mutex, in front of the task that passes on grants. Now only a call that will wait takes it, once, and a full client refuses at once: 0.27, 0.07 |
| The driver | 87,000 idle workers, whose stacks each collection scanned | At most 1,024 stay: 0.38. With `GOGC=400` as well: 0.73. The benchmark now sets 800: 0.49 in one run |
| Burst | 6,742 and 16,797 calls failed | A stale call that moved on to its second node counted as newly stale, so the burst looked like a lasting overload. Then 0 failed, with `Add` above 5 payments/s |
| Base latency over 5 s | 0.86 in the simulator at factor 10 | A saturated processor raised the minimum, and with it the window. Over a minute, with a minimum window of 16 instead of 8: 0.94 |
| Stale requests for permits went unanswered | No recovery within 1 s in the simulator | The client took the silence for a failure, and released 64 calls per loop |
| One permit per request | 0.83–0.87 in the simulator with 60 clients | Now at least four, if that many calls wait |
| A full loop that then pauses | Failovers of 2.6 s for one client | Its waiting calls probed nobody. It now asks another node for leaders after 400 ms |
| Those queries, and requests repeated each second | 0.61 with 3,000 clients at factor 3 | Neither is sent while the node reports a long queue, for 5 s: 0.81 |
| Stale calls in half of the window | Calls after an overload took 264 ms in the simulator | A quarter |
| Factor 10 on 16 CPUs | 0.07 at 188,000 arrivals per second | The limits did not count the calls that waited for the queue's mutex. With them: 0.20 |
| The driver again | 27,000 goroutines waited to record a failure | Those lists are now divided, and refusals counted with atomics: 1.01, but with phases of 8 s and 156,000 arrivals per second |

The wrong guess behind the second row was that the mutexes of the earlier collapse had been special. Any mutex that
every arrival takes becomes the queue.

## Result

In the simulator, with loops 150 times slower, every kind of payment keeps a ratio of 0.98–1.66 at factors 2 and 10
(4 for one-shot payments on one partition), from 1 and from 10 clients. It recovers within 1 s.

The old design had 0.38–0.58 there for three of the four kinds at factor 2.

On real processes, no run had an unknown outcome, and all verified their data. "5" means `--hot-payee-rate 5`. The
rows with phases of 8 s are of the final build; the others lack the last two changes above, and the second also the one before.

| Payments | Clients | Factor | CPUs | Phase s | Capacity/s | Ratio | Recovery ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Interactive, 5 | 1 | 2 | 8 | 4 | 18,663 | 1.29 | 200 |
| Interactive | 1 | 4 | 8 | 4 | 9,622 | 1.11 | 650 |
| Interactive, 5 | 1 | 10 | 16 | 8 | 15,643 | 1.01 | 0 |
| One-shot on two partitions | 1 | 4 | 8 | 4 | 14,129 | 1.00 | 200 |
| The same | 1 | 10 | 16 | 4 | 13,665 | **0.73** | 50 |
| The same | 1 | 10 | 16 | 8 | 8,673 | 0.96 | 400 |
| Interactive, 5 | 3,000 | 2 | 16 | 4 | 9,464 | **0.75** | 900 |
| The same | 3,000 | 4 | 16 | 4 | 10,309 | **0.76** | **1,300** |
| The same | 3,000 | 4 | 16 | 8 | 7,285 | 0.92 | **2,600** |
| The same | 3,000 | 10 | 16 | 4 | 8,737 | **0.06** | **2,050** |
| The same | 3,000 | 10 | 16 | 8 | 5,565 | 0.96 | **1,100** |

One-shot payments on two partitions from 3,000 clients had 0.27 at factor 4, before the change to their polls, and were
not measured again.

A burst of 60,000 fails none with `Add` above 5 payments/s, and takes 3.5–6.4 s. With the standard threshold, 187 and 514
calls failed. The one error that was read named a busy payee, whose queue would have outlasted the deadline.

Saturated `bench payments` was alternated across the commit that introduced permits. Before: 17,500, 18,600, 12,800,
17,200, 17,500, 26,100, 22,300 per second. After: 17,500, 7,900, 9,700, 16,400, 19,300, 24,400, 23,500. The two low
runs had a load average of 90–100. Whether permits made them worse is not known.

With a drain every second at 90% of the capacity, none failed. The slowest payment took 521 ms on two-core nodes, and
1,561 and 1,576 ms on one-core nodes.

## Remaining

- At factor 10, the first second is lost in the driver, which creates 65,536 goroutines and grows their stacks. With
  3,000 clients in one process it creates several times as many, since each client has its own limit.
- With 3,000 clients a request for permits waits for seconds, so its count is out of date when it is answered.
  Throughput then oscillates by a factor of two or more, and one profile showed a node only 54% busy. The same queue must
  drain before the cluster has recovered. Grants that the node pushes, for a count that the client keeps current, may mend both.
- A call that becomes stale in a short overload near the capacity waits until the window is nearly empty. That is the
  probable cause of the 1.6 s above; it was not traced.
- A burst that begins within 2 s of a lasting overload is refused.
- Calls that wait for a permit count towards the gateway's limit of 16,384 calls. The gateway was not measured in an overload.
