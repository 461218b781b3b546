# Client: routing, commit and rebuild

## Problem

The client decides whether a payment is exactly-once. Its requests can meet a switch, a failover and a split in any order, including in the middle of recovering from one of them. The options below were decided by counterexample, not by measurement; each counterexample is a scripted test in `client` or `internal/router`.

## One state machine for statements, rebuilds and commits

Rounds (send to all participants, wait for all, repair, repeat) were rejected on paper. A participant that waits for a lock would delay another's rebuild, and would hide another's abort while locks stay held. Instead each participant has one request in flight, and one function picks its next: the rest of its replay, else its commit, else its pending statement. A commit with the epoch of a half-rebuilt context is then impossible by construction. A split only divides lists by key, so it needs no separate handling during a rebuild or commit.

## Overlapping routes

A cache can hold a child `[f, m)` and its stale parent `[a, m)`. A transaction that enlisted the child first could then scan the child's keys through a deposed leader of the parent. After the parent's RANGE_CHANGED, that read would belong to neither participant's log, and no rebuild would validate it. The cache therefore trims a parent at the next known start key, and a transaction routes by its own participants before it asks the cache.

## A split during the commit

Sending the divided commit to parent and children at once is safe only if the children inherit the parent's finished markers. The client sends to the children after the parent has voted. That costs one more replication round, for commits that meet a split only, and removes the dependence.

## Digests per row

One digest per page is smaller, but cannot be divided when the partition splits inside the page. The log keeps a SHA-256 per row.

## Keep-alive by session or by transaction

The first version renewed one session per client and partition. A lost rollback was then kept alive by the client's other transactions until its 5-minute timeout, so the client had to repeat every abort's Finish, and settle unknown outcomes in the background. Listing transaction IDs in KeepAlive made both unnecessary. Each renewal is preceded by Locate, because KeepAlive does not reveal a split, and the child's copy of the context would expire.

## An acknowledged release

Findings 8 and 9 of [promise-check.md](promise-check.md) were rollbacks that left their locks for 10 to 19 s. A rollback was a one-way `Finish`, with a repair for each known way to lose it. The simulator reproduced both findings. It confirmed the inferred cause of 9: a first statement waits for a lock, the leader drops its rollback for lack of a majority, and the statement gets the lock when the holder's commit completes.

The table has the simulated time from the end of the fault until other writes of the keys have committed. "Before" is the first seed at 4225807, and "after" the highest of five seeds at 4917e65. The gateway's transactions have a timeout of 20 s.

| Case | Before, s | After, s |
|---|---|---|
| Rollback during a cut of 3 s between client and leader: Go client, gateway | 7.0, 17.0 | 1.0, 0.04 |
| Rollback to a former leader that was killed | 10.0, 20.0 | 0.26, 0.26 |
| The same, paused | 9.9, 19.9 | 0.35, 0.36 |
| Lost rollback, then a switch | 10.0, 20.0 | 0.25, 0.24 |
| Lost rollback after a split and a switch | 10.0, 20.0 | 0.51, 0.51 |
| Rollback during 2 s without a majority: while serving, after a seal | 7.0, 10.1 | 0.14, 0.25 |
| First statement that times out without a majority | 10.1 | 0.19 |
| Statement that arrives 3 s after its rollback, also across switches or a failover | 9.9 | 0.006 |
| Gateway statement on a partition that the token does not name: before, after the rollback | 19.8, 19.9 | 0.84, 0.94 |
| The gateway exits after a lost release | 20.0 | 1.0 |

The design has three parts.

1. **`Release`.** `Finish` stays, so the usual rollback is as fast as before. One task per client then sends the IDs of aborted transactions, in one request per partition every 250 ms, until a leader acknowledges them. The request carries the range generation, so a split divides it. The leader first confirms its term. Without that, a deposed leader acknowledged a release whose context was on its successor, and a test fails. Nothing is logged, because only a handoff that this leader seals later could restore the context, and that includes its removal.
2. **A logged refusal** if a first statement was unanswered or resent, since a copy may reach any later leader. It has its own limit of 1,000 per second and loop, so that it cannot displace status queries.
3. **A query of the home** by the leader at which a transaction waits, for a holder without idle expiry that has been idle for 1 s. A gateway's abort is durable at the home, but no gateway knows the partitions of a statement whose token was never returned.

These options were rejected on paper.

| Option | Why not |
|---|---|
| Repeat `Finish` from the renewal task for every abort | It is never acknowledged, so it needs a `Locate` and one message per transaction, and a deposed leader answers `Locate`. Its rounds are 2 s apart |
| A blocking rollback, or a goroutine for each | An outage would hold as many goroutines as it aborts transactions |
| A gateway that answers only after all acknowledgements | One unavailable partition would hide a certain outcome, and unnamed partitions would stay locked |
| Only the query of the home | The Go client's rollback is not recorded there. Recording it costs a log entry for each abort |
| An aborted context instead of the logged refusal | It takes 512 bytes for 10 s, and a failover loses it |

**Random faults.** `TestRollbackSeeds` aborts transactions that never expire, and requires that no context remains 2 s after the cluster is healthy. At 4225807 it failed 250 of 1,000 seeds. It also refuted two shortcuts of the first version, which logged a refusal only after a timeout or a resend, and not on a full disk. It now passes 30,000 seeds. It turns off the duplication of packets, with which about 2% of the seeds failed: a duplicate of an answered first statement, over a second late, opens a context that no client knows of. TCP does not duplicate, and covering it would cost a log entry for each abort.

**Overload.** While a client sees refusals, it sends only the batches whose route has changed. It keeps the others for later, and drops them once idle expiry has made them unnecessary. In a traced `bench overload --duration 4s`, it sent no `Release` during the overload, and then 32 requests with 27,742 IDs. The price is that a rollback which is lost during a lasting overload, without a leader change, still waits for expiry.

Six alternating pairs of that benchmark at 8016ac6, on 8 cores of a busy machine, do not resolve a difference:

| Build | Goodput under overload, per s | Recovery, s |
|---|---|---|
| Without `Release` | 13,100, 17,500, 17,000, 17,000, 13,700, 16,500 | 3.5, 1.5, 1.0, 1.5, over 4, over 4 |
| With it | 16,500, 17,100, 18,000, 16,500, 18,500, 15,700 | 2.5, over 4, 1.8, 3.5, 1.8, over 4 |

Four earlier pairs, of 4225807 and 4917e65, had 1% to 11% less goodput with it. They predate the admission check that keeps most refused transactions from sending anything. A successful payment has the same messages and the same 29 allocations as before.

## Cost

`go test ./client -run '^$' -bench Payment -count 3 -cpu 2`, on a shared AMD EPYC machine, without encoding or I/O: 6,034, 5,758 and 6,071 ns per single-partition payment, with 29 allocations and 3,224 bytes. That is 0.3 cores at 50,000 payments/s, so transactions and requests were not pooled. Only mailboxes were, since each owns a timer and a channel.

## A later round on the client's CPU time

`bench payments --server-cores 2 --duration 5s`, with the nodes and the driver on eight CPUs of a busy machine. The builds alternated, and each includes the rows above it.

| Change | Client µs per payment |
|---|---|
| Before | 55, 57, 66 |
| One task per client watches for silent connections, and only while a response is due | 56, 48, 64 |
| A mailbox's timer keeps running between waits | 55, 45, 55 |
| Requests and batches are reused, a fifth of the allocated bytes | 49, 58, 49 |
| The benchmark formats its keys without `fmt` | 46, 50, 48 |

Only the total exceeds the noise. On another machine with 52% steal time, it was 76 and 79 µs against 81 and 82. The first change is meant for many connections: it saves
one goroutine and one wakeup per second for each, which is 0.35 wakeups per payment for a client with 600 nodes and 1,700 payments/s.

The rest of the profile is flat: allocation 13%, socket writes 8%, mutexes 8%, the scheduler 6%, and the benchmark's own work about 15% before the last change.

With 600 connections that each carry three payments/s, a payment cost 200 to 285 µs, three to five context switches and 7.4 packets, before the changes in [packets.md](packets.md). Socket writes were 26%, and the scheduler 18%.
Of those packets, 5.1 had data: 2.3 requests, their responses, and 0.4 outcomes. Renewals and releases added at most 0.1, so they were left alone. Fewer would take a protocol with fewer round trips, as a one-shot payment has.
