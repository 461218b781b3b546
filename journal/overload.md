# Overload

Measured with `handoffdb bench overload --duration 5s` (or 4s) on a quiet 32-core AMD EPYC virtual machine: three
one-core nodes, and `taskset` to limit the whole benchmark. Each figure is one run. The ratio is goodput at four
times capacity divided by capacity. It can exceed 1, because the closed loop that measures capacity spends part of
its time in lock queues.

## Problem

Refusing a transaction costs a node little, yet goodput fell to a twentieth and stayed there after the load ended.
The result was bistable, so single good runs proved nothing.

| Step | Ratio, 32 cores | 8 cores | 4 cores | Driver memory MB |
|---|---|---|---|---|
| Shed at 50 ms of queue delay (busy machine) | 0.42, 0.04, 0.046 | | | |
| 1. Shed at 10 ms, and at long lock queues | 0.05 | 0.95; 0.053 elsewhere | | 366–1,375 |
| 2. Remove the client's lock contention | 0.08, 1.33 | 1.01 | 0.13 | 249–1,305 |
| 3. Bound the client's queue | 0.97, 1.15 | 1.23 | 0.71 | 212–379 |

On 4 cores the driver competes with the nodes, so they have less CPU than in the capacity phase.

## 1. Lock queues

Overload lengthens the time that locks are held. A key that receives 100 payments/s then has an unbounded queue, whose
members hold other locks. For 500 ms after overload, a node therefore refuses new transactions that would be the fifth
waiter on a key. More than 1,024 waiters on one loop also count as overload, since a loop whose transactions are all
blocked looks idle. That condition was added with step 2 and not measured alone.

A limit that always applies was rejected, because hundreds of clients may contend for one key. On 2 cores, 512
closed-loop clients had no request refused, with 200,000 accounts and with 2.

## 2. The collapse was in the client

The wrong guesses were quadratic wake-ups behind a hot account, and an invisible queue in the nodes' sockets. A node's
profile showed neither. It held 12,000 open transactions, many of them not waiting for a lock, while the driver used 4
of 32 cores. Goroutine dumps of the driver explained it: up to 58,000 goroutines waited for the route cache's write
lock. Each call that is silent for 100 ms registers for leader changes, and did so under that lock, which blocked every
lookup and so made more calls silent.

The watchers now have a mutex per partition. A connection's reader was also queued behind all its senders, and now
competes with one. On a busy machine these two changes moved throughput under overload from 3,400–5,800/s to 9,000/s,
but the ratio only from 0.34 to 0.45. Step 2 also omits the rollback after a refused first request.

## 3. The client's queue

The contention then moved to the connections' send mutexes, with commits waiting behind tens of thousands of first
requests. Faster mutexes would only move it again: the queue was unbounded, and the nodes could not see it.

For 1 s after a refusal, the client now refuses new transactions for that partition itself while 128 are unanswered.
An unconditional limit would fail a harmless burst, and a limit per client would let one partition stop all others.

## The status flood

A query for an unknown transaction logs a refusal. A limit of 64 such entries in flight still admitted 14,000/s, and
4,096 clients repeated their refused queries every 50 ms. Payments at half the capacity were shed.

A loop now admits 1,000/s with a burst of 512, and spreads the retries at the same rate, over at most 1 s.
The burst was later raised to 4,096, because a failover without a rebuild lost 3,000 commits that each needed a refusal.
The table below predates that; see [After the larger burst](#after-the-larger-burst).

| | Queries/s | Payments shed in the phase | Payment p50 ms |
|---|--:|--:|--:|
| 64 in flight, the run that had recovered | 14,392 | 374 | 24 |
| **Paced**, six runs on 8 or 32 cores | 3,300 | 0 | 5–8 |

One paced run on 4 cores shed 444, and three of the later runs below shed some. A client that ignores the retry delay is ordinary overload, and causes shedding.

## Result

| Machine | Cores | Phase s | Capacity/s | Ratio | Recovery s | Extra memory MB | Payments shed in the flood |
|---|--:|--:|--:|--:|--:|--:|--:|
| Quiet | 32 | 5 | 12,850 | 1.14 | 0.75 | 52 | 0 |
| Host contended | 32 | 10 | 10,240 | 1.25 | 1.0 | 66 | 128 of 51,000 |
| Host contended | 8 | 10 | 10,830 | 1.22 | 0.5 | 70 | 451 of 54,000 |
| Busy | 32 | 10 | 9,505 | 1.33 | 2.3 | 68 | 0 |
| Busy | 8 | 10 | 10,739 | 1.05 | 1.5 | 69 | 110 of 53,000 |

## After the larger burst

These runs had phases of 4 s, on a machine whose disk other benchmarks were using. "Before" is commit 2dea09b.

| Runs | Build | Ratio | Committed under overload, per s | Payments shed in the flood |
|---|---|---|---|---|
| Six, alternating | Before | 0.52–1.18 | 11,500–13,900 | 38 in one run |
| | After | 0.41–1.09 | 8,400–12,400 | 19 and 264 in two runs |
| Six, both builds at once | Before | 1.09–1.83 | 13,300–15,200 | 0 |
| | After | 0.95–2.00 | 11,900–14,900 | 0 |

The flood now gets 4,900–6,000 queries/s instead of 3,300, since the burst is large against 4 s. It does not
displace payments. Four of the alternating runs after, and two before, missed the ratio of 0.8. Running both builds at
once gives them the same noise: the later one then commits 7% less under overload. The cause was not found. Omitting
peer votes and expedited batches on a loaded node made no difference in six such pairs (13,300/s against 13,500/s).
Half of the simultaneous runs before, and a third after, did not recover within 4 s.

## A kill under 3,000 stale clients

`bench double-switch --kill` failed up to 4,991 payments at d874c66 on a contended host, and none at b8a21a2 on an idle
one. It was not a regression: on the same cores both fail. The runs below used `taskset` for the driver and the nodes
together, on a host that other benchmarks kept busy. Builds alternated on 8 and 4 cores, and ran side by side on 2.

| Cores | Build | Failed payments | Slowest commit of the 3,000 clients, s | Of all payments, s |
|--:|---|---|---|---|
| 8 | b8a21a2 | 0, 0, 0 | 10.4, 3.3, 10.5 | the same |
| | d874c66 | 30, 6, 121 | 0.9, 1.1, 1.3 | the same |
| | c98b48c | 0, 0, 0 | 0.9, 1.1, 1.0 | 0.9, 1.3, 1.4 |
| 4 | b8a21a2 | 126, 4, 199 | 11.0, 10.6, 4.0 | the same |
| | d874c66 | 0, 207, 396 | 3.4, 3.3, 11.7 | the same |
| | c98b48c | 0, 0, 0 | 1.6, 2.0, 2.4 | 2.8, 2.6, 2.6 |
| 2 | b8a21a2 | 7,618, 20,336, 16,890 | 13.1, 15.2, 14.5 | 13.1, 26.2, 16.6 |
| | d874c66 | 2,101, 19,028, 20,307 | 7.5, 14.5, 17.5 | 7.5, 15.9, 31.4 |
| | d20974c (steps 1–3) | 0 in five runs, 76 in one | 4.1–12.1 | 6.7–32.1 |
| | c98b48c (steps 1–4), run afterwards | 0 in four runs | 3.5–5.0 | 4.1–11.6 |
| | With the overflow rule of step 1, run afterwards | 0 in four runs | 4.0–5.2 | 4.4–9.2 |

On 8 cores only d874c66 failed payments. It also had two to three times the refusals, probably because its larger
burst of status queries lets the reruns arrive together.

### 1. The retry budget failed the payments

In the old builds only background payments failed, all but one with `OverloadedError`. The kill aborts about 3,000
transactions, and their reruns overload the two remaining nodes for a second or more. The background client spent its
burst of 100 retries, earned few more, and `Run` then returned each refusal.

A larger budget would add load in a real overload. A retry beyond the budget is now deferred instead: it sends nothing
until the client has seen no refusal for 200 ms, or half of the budget is back. At most 4,096 calls wait, for at most 10 s.

That costs recovery time in `bench overload --duration 4s` on 8 cores, since fewer payments are dropped. The overflow
rule gives up a deferred retry once 1,024 later ones have found no room.

| Build | Goodput per s | Ratio | Recovery s |
|---|---|---|---|
| 2dea09b | 12,400, 11,400, 13,100 | 0.89, 0.97, 1.05 | 2.0, 3.3, 2.5 |
| d874c66 | 13,900, 13,700, 13,800, 12,900 | 1.16, 1.15, 1.21, 0.94 | 2.0, 2.0, 2.0, 1.8 |
| c98b48c | 13,300, 13,400, 15,100 | 1.04, 1.08, 1.29 | over 4, 3.5, 3.8 |
| With the overflow rule | 13,400, 13,800, 12,400 | 1.35, 1.02, 0.98 | over 4, 2.8, 2.8 |

These runs reproduce neither the loss of 7% after 2dea09b nor a ratio below 0.8.

### 2. Commits of 10 s were lost rollbacks

The slowest commit matched the idle expiry in 5 of the 12 runs of the old builds on 4 and 8 cores. The cause
was derived from the code and reproduced in a scripted test, not traced. A rollback went only to the cached leader if
the participant had answered, and a late hint of the same term can put the dead leader back into the cache. The rerun
then waits for its own earlier attempt. The rollback now also goes to the node that answered, and `CONTEXT_LOST` and
`OVERLOADED` confirm a leader. None of the six runs of c98b48c on those cores had such a commit.

### 3. Waiting clients kept the cluster busy

On 2 cores, probes and dials to the dead node took 35% of the driver's CPU. Each silent call probed every 100 ms,
which is 60,000 probes per second for 3,000 clients on two partitions. A call at the dead leader's busy successor
moved on every 100 ms with a full copy. A refused transaction broadcast its rollback, which followers forwarded.

A partition's probes are now eight of their round trips apart, from 100 ms to 4 s, and avoid a replica whose
connection failed. A call without a reachable cached leader probes instead of moving on. A refused transaction is
rolled back without a broadcast. These were not measured separately. In `bench failover` on 4 cores, pauses and cuts
took 684–888 ms, against 641–979 ms before.

| Tried on 2 cores | Slowest commit per round, s |
|---|---|
| Before | 9.6 |
| A timeout per call, which each new call restarted at 100 ms | 4.2–6.4 |
| One pacer per partition, as kept | 3.3–6.3 |
| Also no probe for 500 ms after a slow answer of the leader; dropped | 3.6–8.0 |
| No probes at all, as a bound | 3.3–4.5 |

### 4. Resends and renewals

These also grow with the delay that they cause. A resend now waits for 32 probe round trips, and a commit suspends its
transaction's renewals for 4 s. In four side-by-side pairs on 2 cores, with renewals stopped entirely, the slowest
commit fell from 5.5–8.9 s to 4.5–5.2 s. `Locate` requests fell from 117,000–196,000 to 61,000–64,000 in three rounds.

### Without the kill

Plain `double-switch` has not regressed either. On 8 cores its slowest commit was 187, 390 and 155 ms at b8a21a2; 76,
146 and 377 ms at d874c66, alternating; and later 237, 103 and 126 ms at c98b48c. For the 3,000 clients the first round
was the slowest in all nine runs, and no other round exceeded 54 ms. The likely cause is that they dial the third node
in that round.

## A second collapse, at 80,000 arrivals per second

On an idle 32-core machine, `bench overload --duration 4s` gave ratios of 0.049, 1.06 and 0.54. A faster machine has a
capacity of 20,000/s, so its driver offers 80,000/s. On 16 cores of a shared one, nine runs at 39,000–53,000/s gave
1.17–1.54. `--factor 8` reproduced the collapse there: 0.25 and 0.09.

The wrong guesses were the recent changes: deferred retries, paced probes and background copies. Commit 00b4770
predates them, and gave 0.024, 1.03, 0.73 and 0.80, against 0.81, 0.91, 0.52 and 1.02 alternately. The bad runs had in
common a driver with 700–1,400 MB, while the nodes' memory stayed the same.

### Cause

Goroutine dumps of the driver showed queues inside the client, in front of the limit of step 3 or beside it.

| Waiting for | Goroutines, at most | Why |
|---|--:|---|
| The renewer's mutex | 25,000 | A transaction registered before the router could shed it, and then unregistered. A commit takes the same mutex twice |
| The route cache's read lock | 12,000 | Each answered probe or route query took the write lock, even if it changed nothing |
| A connection's send mutex | 15,700 | The limit applied only for 1 s after a refusal, and a node cannot see this queue |
| A partition's watcher list | 4,600 | It allocated under its mutex |

Each waiting call is a goroutine, whose stack the garbage collector scans. With 54,000 of them that was 29% of the driver's
CPU. A mark phase took 30–100 ms normally and up to 500 ms in a collapse, and every allocating goroutine has to assist
it, including one that holds a mutex. The arrivals of that time become more goroutines. This feedback makes the result bistable.

### Changes

1. A transaction is refused before its first request if any of its partitions is full. It takes no mutex and sends
   nothing, whereas one on two partitions used to send a statement and a rollback. Only admitted calls register for renewal.
2. The retry budget uses atomics. A probe's known route takes no write lock.
3. Nor do known descriptors and nodes. With over 4,096 first requests unanswered, an answer counts as a refusal does. A
   silent partition is exempt, so that a failover fails no more payments than before. A refused read allocates less.
4. The backlog limit holds for 10 s after an overload without an answer: in one dump it had lapsed, with 27,000 calls in
   progress. A watcher is allocated outside the mutex. The limit per partition is 64 instead of 128.
5. The backlog includes commits. One dump had 15,000 calls in progress despite step 4. That they were mostly commits is
   an inference: earlier dumps had 4,000–5,000 commits after 500 ms.

The parts of one step were not measured separately, except the limit per partition. Rows in one group alternated, and the
first two rows ran at different times.

| Conditions | Build | Ratios |
|---|---|---|
| 16 shared cores, factor 8 | Before | 0.25, 0.09 |
| The same, later | Step 1 | 1.09, 0.63, 1.04 |
| 32 cores, host contended | Before | 0.02, 0.53, 0.10, 1.01, 0.50, 0.66 |
| | Steps 1–2 | 0.10, 0.93, 0.82, 0.18, 1.11, 0.50 |
| 16 cores with 8 busy loops, factor 6 | Steps 1–2 | 0.45, 0.80, 0.69 |
| | Steps 1–3, before the smaller allocations | 0.80, 0.94, 0.82 |
| 32 idle cores | Steps 1–2 | 0.56, 0.99, 0.86, 0.24 |
| | Steps 1–3, limit 128 | 0.96, 0.99, 0.95, 0.38 |
| | Limit 64 | 1.06, 0.93, 1.00, 1.34 |
| | Limit 32 | 0.92, 0.95, 0.73, 0.76 |
| 32 idle cores | Before | 0.03, 0.47, 0.27, 0.93, 0.52, 0.95, 0.92, 0.91, 0.98, 0.43 |
| | Steps 1–4 | 1.14, 1.02, 0.77, 1.12, 0.92, 0.39, 1.32, 1.20, 1.19, 1.19 |

The median latency under overload was 153–332 ms with a limit of 128, 83–127 ms with 64, and 86–176 ms with 32. On 16
shared cores at factor 6, recovery took under 4 s in none of five runs with 128, three with 64, and all with 32. The limit
of 32 missed the ratio twice, and permits only 3,200 transactions/s per partition at a round trip of 10 ms, so 64 was kept.

### Result

Ten alternating pairs on 32 idle cores, of 6ccc40b and 8db25e9. The host was contended in the last pair. The later commit
also has other changes, to the bulk throttle, the cache size and the release of locks.

| | Before | Steps 1–5 |
|---|---|---|
| Ratio | 0.06, 0.89, 0.45, 0.91, 0.57, 0.63, 0.65, 0.79, 0.82, 0.64 | 0.99, 0.88, 0.88, 0.85, 1.01, 1.27, 1.05, 1.10, 1.10, 1.34 |
| Recovery, s | 1.3, 3.0, 1.8, and over 4 in seven runs | 0.25–1.5, and over 4 in one run |
| Median latency under overload, ms | 170–2,258 | 60–120 |
| Driver memory, MB | 452–1,039 | 173–521 |

Fourteen further runs of 8db25e9 gave 0.56, 1.51, 1.15, 0.97, 1.17, 1.06, 0.89, 1.06, 0.99, 1.07, 0.89, 1.32, 0.86 and 1.23,
and recovered in 0.25–3.3 s. So one run in 24 missed the target. Its driver had only 302 MB and a median latency of 153 ms,
unlike a collapse, and its CPUs waited 1.3 s for the host, against at most 0.23 s in the other thirteen. The cause was not found.

The two builds also alternated on shared cores.

| | Before | Steps 1–5 |
|---|---|---|
| `bench payments --duration 10s` on 16 cores, per s | 37,400, 32,500, 30,100, 28,900, 33,100 | 35,700, 29,300, 35,500, 31,700, 35,400 |
| `bench double-switch --kill`, failed payments | 0 in six runs | 0 in six runs |
| Its slowest commit on 2; 4; 16 cores, s | 7.7, 12.4; 3.1, 3.6; 2.3, 1.2 | 6.6, 8.9; 2.2, 2.5; 3.1, 2.3 |

### The backlog limit only after a refusal

The limit of steps 3–5 failed most of a finite burst of 20,000 transactions, so 2ff0ce7 applies it only after a node's
refusal. Ten runs of 5d334df on 32 idle cores then gave 0.41, 0.93, 0.95, 0.77, 0.80, 0.81, 1.05, 1.28, 1.05 and 0.99, with a
driver of 326–582 MB. Recovery took 0.5–3.5 s, and over 4 s once. These runs did not alternate with 8db25e9, but suggest that
the unlimited start of an overload costs goodput: two of ten missed the target, against one of 24.

## Remaining

- The driver still spends a third of the overload in mark phases. At factor 5.5, or 85,000–120,000 arrivals/s, two of ten
  runs of 2 s with steps 1–4 gave 0.27 and 0.68, with dumps being taken. In the first the generator fell behind its
  schedule, and 8,000 goroutines waited for the mutexes of the benchmark's own statistics. Neither those nor `GOGC` were changed.
- A slow recovery is probably the lock queue of a payee just below 100 payments/s: the median latency is back to 20–40 ms
  within a second, while the 99th percentile grows to 2 s and then falls slowly. The keys were not traced.
- On 2 cores a kill under 3,000 clients still takes 4–5 s, with both cores busy. A probe that the follower holds until
  the leader changes would remove the rest of the polling.
- Recovery from a lasting overload takes about a second longer with deferred retries, and sometimes over 4 s.
- Up to 0.8% of payments are still shed during the flood in some runs. The cause was not isolated.
- A payment that reads a busy account waits in its queue, so p99 is 0.2–1.7 s at half the capacity of one-core nodes.
- 512 clients that pay between the same 2 accounts commit only 13 payments/s, and some time out. Each holds its payer
  and credits the other account, so most pairs deadlock, and a deadlock lasts 25–100 ms.
  Locking a statement's keys in key order changed neither that nor the throughput with 20,000 accounts (20,100–21,000/s
  against 19,700–20,700/s), and was dropped. A later change reached 417–542 payments/s; see `locking-contention.md`.
