# Checking the promises

An independent check of commit b8a21a2, by someone who wrote neither the product nor its
tests. No record contains a wrong answer or a lost commit. Two findings concern
availability; the first is not fixed.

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
| Recorder, gateway | 35,029 | 8,233 | 5,356 | 93,126 for both | 1,694 for both | 0 |
| Recorder, Go client | 29,801 | 4,937 | 3,372 | | | 0 |
| `verify --endpoints`, seed 7103 | 34,871 | 7,568 | 1,012 | 6,034 | 1,211 | 0 |
| Local `verify`, 60 s, seed 90427 | 13,340 | 2,328 | 266 | 2,124 | 275 | 0 |
| The same, seed 90428 | 13,512 | 3,583 | 297 | 2,265 | 301 | 0 |
| The same, seed 90429 | 18,347 | 3,897 | 368 | 3,116 | 232 | 0 |

Aborts include failed floors and those forced by status queries. The local runs injected 14
kinds of fault, including rolled-back disks, moves and replaced nodes. Each run was made once.
Two earlier commits ran the same fault schedule without a violation: 74ef62e (69,789 commits
by the recorder and 31,469 by `verify`), and 4c6c1bf (65,468 and 32,898, and local seeds 90417
to 90419). The check was repeated because the code changed. The findings come from those two runs.

## Result per promise

| Promise | Check on the record | Result |
|---|---|---|
| An acknowledged commit is durable | Every commit that any answer reported has its ledger rows in the final scans | Held |
| Atomic and exactly once; an abort has no effects | Both ledger rows are 1, or both absent. Balances equal the sum of the committed transfers. No other row exists | Held |
| A resent gateway commit applies at most once | The same, with 7,188 concurrent or late copies | Held |
| Status is definite and consistent | All answers of `Commit`, `Rollback`, `GetStatus` and `Inspect` agree with the rows | Held |
| Strict serializability; linearizable `Get` | 22,996 read-modify-write transfers and 30,142 reads have a serial order within their intervals. `verify` adds scans and absent keys | Held |
| Snapshots are consistent and current | 897 snapshots have the right total, no balance below its floor, and every rewrite acknowledged before them | Held |
| A deposed leader acknowledges no write | No lost commit or stale read, although clients reached the isolated leaders | Held |
| Open transactions survive planned changes | 541 of 541 committed in the first 39 s, across at least 311 switches | Held; see finding 2 |
| New transactions wait at most 2 s per switch | The slowest single-row transaction of those 39 s took 221 ms | Held |
| A failover is rebuilt, or aborts cleanly | Of the open transactions, the Go client committed all 1,148. The gateway aborted 93 of 2,059, without effects | Held |
| Both partitions switch while clients retry | All of the above, at about 12 switches/s on 10 partitions | Held, with about 100 workers |
| No dependence on clocks | All of the above, during and after the jumps | Held |
| One failed replica costs only an election | Gaps between the answers of each partition | **Not always**; see finding 1. In this run, reads had gaps of 3.3 s at second 133, beside the slow disk, and of 3.5 s during the cut at second 190 |

No server exited by itself, and all partitions ended with three voters.

## Findings

1. **Leader changes starve a learner's snapshot** (both earlier runs; that code is unchanged). A node that is away for 8 s is demoted.
   `verify` writes 3 MiB transactions, so the node can then need a snapshot, and every new
   term cancels the transfer. One learner stayed at the same applied index for at least 14 s
   and 16 terms; another recovered once its term stood still. Meanwhile the partition has
   two voters, and the next single failure stops it until the repair. At 4c6c1bf, reads of two
   partitions had five gaps of 4.5 to 8.4 s. The rate of about two switches per second
   and partition is far above production's, but a large partition also takes longer to
   copy. A transfer that outlives the term would fix it.
2. **At 4c6c1bf, one partition lost its contexts without a new fault,** 4 to 6 s after the wiped
   node had restarted, while planned switches ran. Two gateway transactions aborted retryably,
   and no node logged a change of health. The symptom matches the planned-switch bug that
   b8a21a2 fixes (see `simulator.md`), but the record does not prove that cause. It did not
   recur at b8a21a2, where every such abort overlapped a fault or its repair.

`docs/guarantees.md` states the first limit.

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
