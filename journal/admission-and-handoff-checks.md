# Checks of admission and of the handoff among five voters

## Method

Renewed permits, batch priority, queued status queries, leader watches and the handoff among five voters were read for ways to lose a commit,
answer wrongly or stop payments. Unchanged processes then ran closed-loop payments with a ledger, on a shared machine, for 5 to 62 s.
Each run ended by comparing the acknowledged payments, the ledger and the balances. None differed.

## Find: a failed commit waited behind status queries

A commit that cannot rebuild its context forces its outcome, and only then releases its locks on the other partitions. That query waited in
the queue of `GetStatus`, which holds up to 16,384 queries at 4,000 per second.

To reproduce it, lock keys on two partitions, pause the home's leader, change the home's key, and commit after 2 s. Another client writes the second key.

| Status queries in flight | Duration of the commit and of the other write |
|---|---|
| 0 | 0.10 s |
| 12,000 | 2.60 s, in both runs |
| 12,000, with the fix | 0.10 s, in both runs |

The queries of a commit and of a detached rollback now carry `PERMIT_EXEMPT`, which bypasses the queue. `TestFailedCommitBypassesQueuedStatusQueries` covers the commit.
The background query after an unknown outcome still waits, since an overload can cause thousands of them.

The search began with two runs with five voters and 20,000 queries in flight on the payments' client, in which no payment ended for 6.3 s (pauses and a kill of two nodes)
and for 2.1 s (a pause). Three similar runs had gaps below 0.7 s. This cause fits them, but they were not traced, and 6.3 s exceeds one pass through the queue.
With the fix, three runs of that kind had gaps of at most 0.64 s, which is too few to exclude another cause.

## No find

| Subject | Run | Result |
|---|---|---|
| Five voters | 599 switches while up to three nodes stalled for 50 to 220 ms | No abort. The longest pause was 228 ms |
| Five voters, two paused | 350 transfers under 60 open transactions without rebuilds, 163 of them while a third node stalled | Only conflicts aborted any |
| Five voters | Kills and pauses of up to two nodes and a split, with batch work | The slowest payment took 0.52 s, and the slowest batch payment 0.67 s |
| Overload | 4,000 writers on 150 clients, batch work and status queries, with kills, a pause and splits | No unknown outcome, and no batch payment failed. Payments took 2 ms afterwards |
| Watches | Six pauses of one of three nodes | The slowest payment took 0.61 s, and 1.63 s beside 20,000 status queries, before the fix |

30,000 concurrent `GetStatus` calls for absent partitions did not end within 10 s, and delayed the payments of their own process by up to 4.8 s, on two CPUs.
The cause was not sought.

## Not tried

Network cuts, delayed links, gateways, thousands of clients, and replica moves during a handoff.
