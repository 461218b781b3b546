# Session leases and subscriptions

**Problem.** A client renewed its transactions per partition, behind its own statements. Short of CPU, it lost
9,000 to 14,000 of 60,000 as idle. A dead client blocked others for 10 s. A prepared participant asked for its outcome
every 100 or 500 ms, and forced it after 2 s unless one of four heuristics guessed that the commit was only late.

The design is in the comments of `internal/txn/lease`, `internal/txn/resolver` and `internal/txnclient`.
All figures are from a machine that was shared with other loads.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who gets a renewal | Every replica's node, so a failover or split needs no transfer. The answer has the changed routes | Only the leader, which needs a `Locate` per partition. All nodes, which is 300 connections per client |
| What a renewal names | Ranges of transaction numbers, at most 1,024. Beyond that it closes the shortest gaps | IDs, which are 1.4 MB for 60,000 |
| Who decides that a commit is only late | The participant without a record, from its own node's lease | The prepared one. A client that is cut off from the other leader would keep its locks |
| How an outcome is pushed | An immediate answer, and later a notice that only starts a round | Parking the query. The asker could not tell a parked query from a lost one, and a waiting read needs the answer "undecided" |
| A client without a session | `KeepAlive` and the 2 s until a forced outcome remain | Removing them breaks the clients of version 3 |
| A new client on a node of version 3 | Not supported for transactions idle for 10 s; nodes upgrade first | A second renewal path in the client |

## What went wrong

1. **A client's own status query waited for its lease.** After a failover, a client forced an outcome, and the
   other participant answered "undecided" because that client was alive. The second round cost 100 ms, and
   `TestFailoverDelaysTransfersBriefly` failed in 14 of about 330 runs, against none. Such a round now names no session.
2. **A follower applies a prepare record up to 0.6 s late,** so after a switch a dead client blocked for 2.1 s. The
   seal now carries the silence of prepared transactions.
3. **A connection of its own was not enough.** With 60,000 runnable goroutines, the renewing one is presumably as late
   as any. The next request now sends an overdue renewal.
4. **Renewals sustained an overload.** The first version renewed from 250 ms on, awaited an answer, and dialed a second
   connection without one. 3,000 clients then sent a node 12,000 renewals per second. Now the first is at 750 ms, has no
   answer, and only a busy client dials. For the others, the lease clock of a backlogged node runs at a quarter speed.
5. **Unanswered releases were repeated every 1.25 s** until the transaction's deadline. Dropping them after one lease
   delayed the release after an outage from under 1 s to 1.7 s, so they back off instead, until the term changes.

## Results

`bench storm --statement-interval 2.5s --idle-time 2s --capacity-duration 100ms --max-statement-load 50` on 60
partitions. Three nodes share two CPUs. From the start of the drain, the client shares its one with a busy loop for 25 s.

| Build | Survivors of 60,000 | Aborts as `timeout` | As `settled` |
|---|---|---|---|
| Renewals per partition | 44,961, 50,394 | 14,057, 8,752 | 985, 854 |
| Lease | 59,498, 60,000 | 70, 0 | 502, 0 |
| With 3 and 5 | 60,000 three times | 0, 0, 0 | 0, 0, 0 |
| With 4 | 60,000 three times | 0, 4, 0 | 0, 0, 0 |

The slowest commit is 5 to 29 s in all of them, since the client has no CPU for it.

`bench overload --clients 3000 --factor 3`, with three nodes on one CPU and the driver on two. The driver is
saturated, so only the comparison counts.

| Build | Goodput ratio | Recovery |
|---|---|---|
| Before 4 | 0.49, 0.04, 0.45 | 0.35 s, none, 3.4 s |
| After 4 | 0.11, 0.81, 0.83 | 1.4, 0.65, 0.4 s |
| Without any renewal | 0.19, 0.79, 0.85 | 2.4, 0.55, 0.9 s |

Two processes paid between 200 accounts while a leader switched every 0.3 s, and one got SIGKILL or SIGSTOP. The other's
slowest payment took 1.56 to 1.60 s in six runs, against 10.1 s before. A client without a session still blocks for 10.1 s.

While a commit is late, its prepared half starts one round
per 2 s instead of 10 per second; `TestSlowClientSeeds` asserts that. The simulator finds all 11 planted bugs.

## Size

The change did not shrink the code. The files that only serve renewals and late commits had 491 lines and 9 constants.
They now have 707 lines and 13 constants, 5 of which bound a size. `renewal_forwarding.go` is in both counts, for
clients of version 3.
