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

## Remaining

- On 2 cores a kill under 3,000 clients still takes 4–5 s, with both cores busy. A probe that the follower holds until
  the leader changes would remove the rest of the polling.
- Recovery from a lasting overload takes about a second longer with deferred retries, and sometimes over 4 s.
- Up to 0.8% of payments are still shed during the flood in some runs. The cause was not isolated.
- A payment that reads a busy account waits in its queue, so p99 is 0.2–1.7 s at half the capacity of one-core nodes.
- 512 clients that pay between the same 2 accounts commit only 13 payments/s, and some time out. Each holds its payer
  and credits the other account, so most pairs deadlock, and a deadlock lasts 25–100 ms.
  Locking a statement's keys in key order changed neither that nor the throughput with 20,000 accounts (20,100–21,000/s
  against 19,700–20,700/s), and was dropped. A later change reached 417–542 payments/s; see `locking-contention.md`.
