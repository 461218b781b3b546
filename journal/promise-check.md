# Checking the promises

An independent check of commit 4c6c1bf, by someone who wrote neither the product nor its
tests. No record contains a wrong answer or a lost commit. Two findings concern
availability, and neither is fixed.

## Method

Four servers with 2 cores each and default settings, 8 partitions, and one client machine.
Two workloads ran together for 245 s, and both switched leaders throughout:

- `handoffdb verify --endpoints`.
- A separate recorder, which shares no code with `internal/history` and is not in the
  repository. It made transfers among 256 accounts through the Go client and the gateway,
  choosing a random node for every gateway call. Each transfer has its own two ledger rows,
  most written with `Add`, so a repeated commit leaves a 2. A tenth of the commits had a
  deadline below 8 ms, and an eighth of the gateway commits were sent twice concurrently.
  Other transactions stayed open for 2 s without conflicts. At the end it queried the
  status of every attempt, and scanned all rows through both interfaces.

The recorder's checker rejected each of seven corrupted records: a repeated, a partial and
a lost commit, a wrong status, a stale read, a stale snapshot and a wrong total.

| Second | Fault |
|---|---|
| 0–39 | Planned changes only: two drains, two splits, one SIGTERM and restart |
| 40, 56 | Power loss, dropping unsynced writes: one node for 8 s, then all nodes |
| 70, 85, 100 | One node cut from its peers for 7 to 8 s: both directions, outgoing, incoming. Clients still reach it |
| 114 | One node paused for 8 s |
| 128–140 | One disk limited to 50 operations/s, and power loss of another node |
| 147–165 | Three clocks off by +48 h, −48 h and +10 s, and a 2 s pause of the first node |
| 173 | Power loss of one node, which restarts with an empty disk |
| 190 | Two nodes cut from the other two for 6 s |
| 203–212 | All disks limited to 200 operations/s, then power loss of all nodes |
| 222 | One node cut from peers and clients for 6 s |

## Counts

| Run | Committed | Aborted | Unknown at first | Status answers | Switches | Violations |
|---|---|---|---|---|---|---|
| Recorder, gateway | 36,378 | 8,464 | 5,372 | 94,471 for both | 1,684 for both | 0 |
| Recorder, Go client | 29,090 | 4,894 | 3,294 | | | 0 |
| `verify --endpoints`, seed 7102 | 32,898 | 7,209 | 1,004 | 5,678 | 1,236 | 0 |
| Local `verify`, 60 s, seed 90417 | 19,815 | 4,194 | 402 | 3,124 | 260 | 0 |
| The same, seed 90418 | 22,562 | 4,216 | 391 | 3,429 | 273 | 0 |
| The same, seed 90419 | 22,789 | 3,966 | 387 | 3,453 | 356 | 0 |

Aborts include failed floors and those forced by status queries. The local runs injected 14
kinds of fault, including rolled-back disks, moves and replaced nodes. Each run was made once.
One earlier run with the same fault schedule, at 74ef62e, had no violation either (69,789
commits by the recorder and 31,469 by `verify`), and first showed finding 1.

## Result per promise

| Promise | Check on the record | Result |
|---|---|---|
| An acknowledged commit is durable | Every commit that any answer reported has its ledger rows in the final scans | Held |
| Atomic and exactly once; an abort has no effects | Both ledger rows are 1, or both absent. Balances equal the sum of the committed transfers. No other row exists | Held |
| A resent gateway commit applies at most once | The same, with 7,341 concurrent or late copies | Held |
| Status is definite and consistent | All answers of `Commit`, `Rollback`, `GetStatus` and `Inspect` agree with the rows | Held |
| Strict serializability; linearizable `Get` | 22,376 read-modify-write transfers and 29,496 reads have a serial order within their intervals. `verify` adds scans and absent keys | Held |
| Snapshots are consistent and current | 864 snapshots have the right total, no balance below its floor, and every rewrite acknowledged before them | Held |
| A deposed leader acknowledges no write | No lost commit or stale read, although clients reached the isolated leaders | Held |
| Open transactions survive planned changes | 550 of 550 committed in the first 39 s, across at least 327 switches | Held; see finding 2 |
| New transactions wait at most 2 s per switch | The slowest single-row transaction of those 39 s took 518 ms | Held |
| A failover is rebuilt, or aborts cleanly | Of the open transactions, the Go client committed all 1,159. The gateway aborted 111 of 2,099, without effects | Held |
| Both partitions switch while clients retry | All of the above, at about 12 switches/s on 10 partitions | Held, with about 100 workers |
| No dependence on clocks | All of the above, during and after the jumps | Held |
| One failed replica costs only an election | Gaps between the answers of each partition | **Not always**; see finding 1 |

No server exited by itself, and all partitions ended with three voters.

## Findings

1. **Leader changes starve a learner's snapshot.** A node that is away for 8 s is demoted.
   `verify` writes 3 MiB transactions, so the node can then need a snapshot, and every new
   term cancels the transfer. One learner stayed at the same applied index for at least 14 s
   and 16 terms; another recovered once its term stood still. Meanwhile the partition has
   two voters, and the next single failure stops it until the repair. Reads of two
   partitions had five such gaps, of 4.5 to 8.4 s. The rate of about two switches per second
   and partition is far above production's, but a large partition also takes longer to
   copy. A transfer that outlives the term would fix it.
2. **One partition lost its contexts without a new fault,** 4 to 6 s after the wiped node had
   restarted, while planned switches ran. Two gateway transactions aborted retryably. No
   node logged a change of health. The cause is not known; an election during the wiped
   replica's recovery is a guess.

`docs/guarantees.md` states both limits.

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

## Not checked

- The drain of 50 leaders with 60,000 open transactions, the 500 MB transaction, thousands of
  clients, and production scale. The largest transaction here had 3 MiB.
- Expiry of outcomes, a jump of the Go client's clock, and clocks that stay wrong for long.
- Corrupt logs, failed syncs, full disks and torn writes. Rolled-back disks were tested only locally.
- Locking scans through the gateway, invalid tokens, the 10 s release of a crashed client's
  locks, TLS, backups and upgrades.
