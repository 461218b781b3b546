# Checking the promises

An independent check of commit d874c66, by a model that wrote neither the product nor its
tests. No record contains a lost commit, a stale read or a transaction that is not
serializable. One sentence of `docs/guarantees.md` about snapshots was false (finding 3), and
a learner can still fail to catch up (finding 4).

## Method

The recorder and its checker are not in the repository, and share no code with
`internal/history`. They use the Go client, the gateway (a random node for each call) and the
command line. About 110 workers on 6 partitions ran:

- Payments by `Add` with a floor, and transfers that lock three hot keys, or 36 other keys,
  in random order. A sixth of the transfers upgrade shared locks.
- 24 transactions that stay open for 2 to 5 s with rebuild off, which keeps 1.5 MB open on
  each of two partitions. A younger writer tries to take the lock of half of them.
- A 300 KB transaction, locking scans, snapshots, and sole writers that put or delete a row
  and read it back by every read path.
- A planned switch of each partition about twice a second, except in run B.

Every write transaction increments ledger rows of its own, so a repeated commit leaves a 2.
Of the short commits, a tenth had a deadline below 6 ms, and an eighth of the gateway's were
sent twice. At the end the recorder queried every outcome and scanned all rows through both
interfaces.

The checker rejected 11 of 11 corruptions of run A's record: a repeated and a partial commit,
effects of an abort, a lost last write, a wrong status, a lost update, a dirty read, a stale
`Get`, a stale snapshot, a wrong total and write skew. A build of f49fcfd whose value cache
ignores range deletions and installed snapshots broke seven of its rules in 50 s of replica moves.

Runs A to D used four servers with 2 cores and default settings (89% busy in A), and a client
machine. `verify --endpoints` ran beside A, C and D. Each run was made once.

| Run | Faults |
|---|---|
| A, 255 s | Two partitions of 100 MB. Drains, splits and SIGTERM until second 32. Power loss of one node (32) and of all (48). One node cut from its peers both ways (60), outgoing (74) and incoming (88), or paused (102), for 7 to 8 s. A disk at 50 operations/s (117). Server clocks at +48 h and −12 h, the client's at −1 h, and a pause (136–154). An empty disk (167), and a disk from second 40 (191). Two nodes cut from two (212). All disks at 200 operations/s, then power loss of all (231) |
| B, 150 s | Links at 100 Mbit/s, which stretches a switch to 0.3 to 0.6 s. 18 switches or drains, each with a kill or pause of the target, the third voter or the old leader after 50 to 260 ms |
| C, 150 s, and D, 100 s | One empty disk, with two partitions of 100 MB (C) or 300 MB (D). Added to explain finding 4 |
| Local, 6 × 70 s | Growth from one founder, which returns 12 times on an empty disk or on one from before or during the growth, mostly while other voters are paused; half of these after the other replicas moved to nodes outside its `--join`. Replicas moved away and back. Splits and a kill during a copy. Kills, pauses and rolled-back disks. Planned changes only |

## Counts

| Run | Committed writes | Aborted | Unknown at first | Switches | Commits of `verify` | Violations |
|---|---|---|---|---|---|---|
| A | 78,277 | 8,501 | 8,208 | 2,302 | 40,737 | 0 |
| B | 27,106 | 2,485 | 2,672 | See above | | 0 |
| C | 65,769 | 6,225 | 6,937 | 1,617 | 31,448 | 0 |
| D | 43,589 | 4,251 | 4,514 | 1,080 | 21,184 | **One snapshot**; finding 3 |
| Local | 78,285 | 6,543 | 7,422 | 2,383 | 10,892 | 0 |

Switches are the recorder's successful transfer commands. `verify` passed every time, no
server exited by itself, and all partitions ended with three voters.

## Result per promise

| Promise | Evidence | Result |
|---|---|---|
| P1: an acknowledged commit is durable | Its ledger rows and last values are in the final scans | Held |
| P2: exactly once, atomic, with a definite status | Ledger rows are all 1 or all absent, balances match, and all answers agree, also for resent commits | Held |
| P3: strict serializability, linearizable `Get`, no stale cached row | No cycle among dependencies and real-time order. No read of an uncommitted value | Held |
| P4: a deposed leader acknowledges no write | The same, while clients reached the isolated leaders | Held |
| P5: open transactions survive planned changes | 198 of 198 in A's first 32 s, across 345 switches. Locally 459 of 459, and 78 of 78 across replica moves | Held |
| The same, if the target or the third voter fails | 279 of 279 in B's 12 such faults during the command. In two more the switch had ended, so they were failovers | Held |
| P5: a failover aborts cleanly | B's four faults of the old leader aborted 91 of 93, without effects | Held; see finding 5 |
| P5: new transactions wait at most 2 s | Slowest single-row write: 0.20 s in A's first 32 s, 1.4 s in B, and 1.0 s beside the slow disk | Held |
| P6 | `bench storm`, three nodes and the driver on 8 cores: 60,000 of 60,000 survived a drain of 1.1 s, slowest commit 129 ms | Held |
| P7 | `bench large-txn`, same machine: 500 MB committed, three switches of at most 4.4 ms, slowest small commit 36 ms | Held |
| P8 | All of the above, while both partitions switch | Held, with about 110 workers |
| An old or empty disk catches up before it serves | The same checks. Writes waited for the paused voters, also with a former sole founder | Held |
| Snapshots are consistent and current | Right totals, whole transactions, and every earlier acknowledged commit | Held |
| Snapshots reorder commits only while they are being opened | No included transaction began after `OpenSnapshot` returned | **Violated**; finding 3 |
| A copy continues across leader changes | C: one copy per partition, and a voter again after 11 s and 24 terms | Held |
| One failed replica costs only an election | Single-row writes took under 1 s on partitions with three voters in A, C and D | **Not beside a learner**; finding 4 |

## Findings

The first two come from the checks of 74ef62e, 4c6c1bf and b8a21a2, which found no wrong answer.

1. **Leader changes starved a learner's snapshot.** Every new term cancelled the transfer, and one
   learner stood still for 14 s and 16 terms. Fixed by a939a3b, as run C shows. Finding 4 remains.
2. **At 4c6c1bf, a partition lost its contexts without a new fault.** The symptom matched the
   planned-switch bug that b8a21a2 fixes (see `simulator.md`). It has not recurred: no context was
   lost under planned changes alone, and in the local runs each loss overlapped a fault or its repair.
3. **A snapshot can include commits that begin after it was opened, and reorder them.** One of D's
   181 snapshots included a transaction that began 1.3 ms after `OpenSnapshot` had returned. The
   timestamp is the highest clock of the partitions, and a partition with a lower clock commits
   below it until the snapshot first reads there. To reproduce it, set one leader's clock 10 s
   ahead, write to its partition, open a snapshot, wait 2 s, and write to that partition and then
   to five others. The snapshot showed the five later writes without the first; with equal clocks
   it showed none. It is still serializable and current, but the documented window ("while it is
   being opened") really lasts as long as the clock offset. Advancing every partition's clock
   before `OpenSnapshot` returns should close it.
4. **A learner never catches up while each copy outlasts the retained log.** In D, the 300 MB
   partition with the open transactions was copied six times, about 15 s each, and regained its
   third voter only when the load ended, 88 s and 179 terms after the restart. The other 300 MB
   partition needed 17 s. Handoffs log about 3 MB/s there, so the likely cause is the documented
   limit of 64 MiB per copy; the log's size was not measured. A partition of the default 1 GiB
   would reach that limit at a lower rate. In A, a replica stayed a learner for 85 s, of which 23 s
   had no other fault, and the restart of a second node then stopped the partition for 8.1 s.
   A one-way cut stopped it for 7.3 s, while another learner was 7 s into its catch-up.
5. **Two small doubts, without effects on data.** Their causes are inferred.
   - In B, a gateway transaction that began after a failover aborted with a lost context just as
     the paused former leader resumed. No term changed, so the former leader probably gave that answer.
   - In A, seven transactions aborted while one of their partitions had no majority. Their keys
     stayed unavailable for at least 12 s, although idle locks are documented to last 10 s.

## Tests that were changed instead of the product

| Change | Verdict | Limit in `docs/guarantees.md` |
|---|---|---|
| The simulator does not duplicate a one-shot commit on one partition | Justified. TCP does not duplicate, and the client reports no effects only if it sent one copy. Resends are still simulated, and the gateway does not rely on it | Added: no replaying proxy |
| A simulated clock jump lasts at most a quarter of the retention | Justified for data, but it excludes a real loss of availability, which outlasts the correction. Jumps between a quarter and a whole retention are untested | Added |
| Seeds with a small buffer have at most four partitions | Justified. The real buffer is 4 GiB per node. The product still does not reject a transaction that can never fit | Added |
| A reader may serialize after its read has returned | Justified. The instant still lies within the transaction, the value must have been committed when the read returned, and a test keeps the neighboring cycle invalid | Added: a rebuild compares values |
| A failed condition is judged by the whole commit call | Justified. It must still have been false at some instant during the transaction | Added |

With a short retention, the simulator takes an expired outcome from the replicas. That does
not check the answer to the client, but `expired` promises nothing.

Those verdicts date from b8a21a2. Since then, 642065d made the growth tests restart the founder
with `--join` before the cluster grows, and made the simulator wait for the growth before it
replaces nodes. That is justified: it follows a product change that `docs/operations.md` states.
The simulator damages no disk while a partition has one voter, which is a documented limit too.

## Not checked

- Thousands of clients, production scale, and P6 on nodes with 2 cores.
- Expiry of outcomes, and clocks that stay wrong for long or are behind by more than the retention.
- Corrupt logs, failed syncs, full disks and torn writes.
- Growth on separate machines or from two founders, decommission, and `--trust-disk`.
- Power loss or a cut aimed at a switch. The step of a switch that each of B's faults hit is unknown.
- Eviction from the value cache under memory pressure, and overload.
- Locking scans through the gateway, invalid tokens, TLS, backups and upgrades.
- Changes to tests since b8a21a2, other than those above.
