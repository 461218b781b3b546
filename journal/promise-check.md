# Checking the promises

An independent check of commit 2526d38, by a model that wrote neither the product nor its
tests. No record contains a lost commit, a stale read, a lost lock or a transaction that is not
serializable. Three findings about delays remain open (7 to 9).

## Method

The recorder and its checker are not in the repository, and share no code with
`internal/history`. They use the Go client, the gateway (a random node for each call) and the
command line. The workers ran on 6 partitions, before splits:

- 30 to 200 long transactions, seven eighths of them without rebuild. Each writes up to about 200 KB to
  one or two partitions and idles for 1 to 25 s, so that it is copied ahead of a switch. After
  idling it overwrites or deletes rows, takes shared or range locks, or reads its writes. A few grow
  beyond 256 KiB. A sixth roll back, and an older transaction takes the locks of a tenth.
- Younger transactions that try to take those locks and commit, and a reader that scans the rows
  after each long transaction and measures how long the locks remained.
- Transactions on 48 hot keys, payments by `Add`, `Get`, snapshots that are read after up to
  2.5 s, a single-row write per partition, and clients that close with an open transaction.

Every write transaction increments ledger rows of its own, so a repeated commit leaves a 2.
Of the short commits, a tenth had a deadline below 8 ms, and a sixth of the gateway's were
sent twice. At the end the recorder queried the outcomes, and scanned all rows three times, after
moving each leader to another replica.

The checker rejected 16 of 16 corruptions, both of a local record and of F's: a repeated and a partial
commit, effects of an abort, a wrong status, a lost last write, a lost update, a dirty read, a stale
`Get`, a `Get` that goes back in time, write skew, a stale copy, a lost lock, and a snapshot that
is stale, includes a later commit, or has a wrong timestamp or total. It also rejected 25 s of each of
two defective builds: one keeps a background copy after a change, and one exports no read locks.

Runs A to G used servers with 2 cores and default settings, five in E and otherwise three, and a
client machine with 4 cores. The machines' network tunnels use the same cores. Each run was made once.

| Run | Faults |
|---|---|
| A, 175 s | Drains and splits. Three power losses of followers, each followed by a transfer to the restarted node or another. At second 64 the script restarted a node before its port was free, so that node stayed down for 74 s, and a pause, a cut and two power losses each removed the majority. Then power loss of all |
| B, 200 s | Two partitions of 300 MB, and 1.4 switches a second on each. An empty disk behind a link of 300 Mbit/s. Another empty disk, with power loss of a voter during its catch-up |
| C, 125 s | What A missed. A follower is wiped, paused or cut off, and then receives all leaders. Drains and undrains, each followed at once by a kill and power loss, once of all nodes |
| D, 125 s | Server clocks at +10 s, −12 h and +48 h, the client's at −1 h, and their correction. Switches, drains, splits and a pause |
| E, 255 s | Two partitions of 50 MB, and `verify --endpoints` beside the recorder. Drains, splits and SIGTERM. Power loss of one node and of all. One node cut from its peers both ways, outgoing and incoming, or paused, for 7 s. A disk at 50 operations/s. A disk from 118 s earlier, and an empty one. Two nodes cut from three. All disks at 200 operations/s, then power loss of all |
| F, 70 s | 2,000 Go clients, shared by about 290 workers, and frequent switches. Two kills, a power loss, and a pause that ends in a kill |
| G, 90 s | Frequent switches only, with 20,606 rollbacks. Added to explain finding 8 |
| Local, 6 runs of 40 to 100 s | At 2ce80c5 and 6f2d444. Follower faults, kills, pauses, SIGTERM, 13 replica moves, kills after drains, and 11 faults aimed at a switch |

## Counts

| Run | Committed writes | Aborted | Unknown at first | Switches | Snapshots | Long transactions that survived | Wrong answers |
|---|---|---|---|---|---|---|---|
| A | 65,844 | 3,038 | 4,188 | 99 | 1,934 | 2,283 of 2,283 | 0 |
| B | 57,404 | 1,896 | 3,058 | 1,695 | 2,278 | 1,051 of 1,051 | 0 |
| C | 52,323 | 2,217 | 3,185 | 63 | 1,524 | 1,927 of 1,927 | 0 |
| D | 45,896 | 1,431 | 2,964 | 440 | 1,506 | 486 of 527 | 0 |
| E | 91,877 | 4,901 | 5,829 | 1,011 | 2,440 | 942 of 942 | 0 |
| F | 19,456 | 2,706 | 1,329 | 308 | 435 | 431 of 431 | 0 |
| G | 17,893 | 303 | 589 | 784 | 1,052 | 284 of 284 | 0 |
| Local | 298,861 | 7,761 | 12,751 | 1,425 | | | 0 |

Switches are the recorder's successful transfer commands. Survival counts the transactions without
rebuild that were meant to commit, and were not open during a fault that could hit a leader or its
repair. In A and C that includes those open during the faults of followers. D's 41 aborts were lock
conflicts: ages come from clocks, so the skew made a later transaction the older one.
`verify` passed E with 34,956 commits. Apart from the port conflict, no server exited by itself.

## Result per promise

| Promise | Evidence | Result |
|---|---|---|
| P1: an acknowledged commit is durable | Its ledger rows and last values are in all final scans | Held |
| P2: exactly once, atomic, with a definite status | Ledger rows are all 1 or all absent, balances match, and all answers agree, also for resent commits and for reruns by `Run` | Held |
| P3: strict serializability, linearizable `Get` | No cycle among dependencies and real-time order. No read of an uncommitted value | Held |
| P4: a deposed leader acknowledges no write | The same, while clients reached the isolated leaders | Held |
| P5: open transactions survive planned changes | See the counts. Over four fifths had changed after idling, and committed exactly their last writes. None of 17,465 younger transactions committed under their locks, and none that lost its locks to an older one committed | Held |
| The same, if the target or the third voter fails | Locally 2,449 of 2,449, across nine faults during the command. One more paused a target after the switch had ended, which was a failover | Held |
| P5: new transactions wait at most 2 s | Slowest single-row write: 0.54 s under planned changes, and 0.74 s with one failed replica of three | Held |
| P6 | `bench storm --probe-delay 50ms`, six servers and 150 partitions, three runs: 60,000 of 60,000 survived drains of 0.81, 0.45 and 0.66 s. Slowest commit 417, 157 and 255 ms. Unmoved partitions paused for at most 84 ms | Held |
| P7 | `bench large-txn`, three runs: 500 MB committed at 16 to 19 MB/s, across switches that paused for at most 20, 47 and 39 ms | Held; see finding 7 |
| P8 | P1 to P5 in F, and in all runs while both partitions switch | Held |
| A drain lasts across restarts | C: two drains and two undrains were in force after power loss. Locally 20 of 20 after one or two kills | Held |
| An old or empty disk catches up | No wrong answer in B, C and E. B had three voters again 37 s and 40 s after the restarts, under load | Held |
| Snapshots are consistent and current, and exclude later commits | Right totals and whole transactions. Rows and timestamps agree with real time, also in D. No snapshot failed | Held |
| Abandoned locks expire | After at most 12.7 s under frequent switches, and 15.6 s in F. The documented 10 s exclude the time of the switches, which was not measured | Plausible |
| A rollback releases the locks | In G all did within 2 s | Mostly; findings 6, 8 and 9 |

## Findings of this check

6. **A rollback was lost after a split or a replica move.** At 6f2d444 its locks stayed for 9.3 to
   9.8 s in 6 of 6 tries: put a key in `handoffdb txn`, split at that key or move the leader's replica,
   roll back, and time a `put`. Fixed by 2526d38, where the same steps take 30 to 55 ms.
7. **Small commits beside a large transaction can take seconds on two cores.** The slowest took 6.8 s in
   the second write of `bench large-txn`, on the cluster that had run the three storms. On two new
   clusters of three servers it took 2.2 s, in the read phase, and 0.23 s. No payment failed, and
   neither long delay was in a phase with a switch. The cause is unknown, and may be the machines.
8. **One gateway `Rollback` left its locks until the timeout.** In E it answered `aborted`, 3 s after a
   one-way cut had healed and during a planned switch of one of its two partitions. A reader then waited
   19 s. `docs/gateway.md` says that it releases the locks. G did not reproduce it in 10,253 gateway
   rollbacks across 784 switches, so the cut is the more likely cause. In F, two rollbacks of the Go
   client that coincided with a kill or pause left their locks for 11 and 14 s.
9. **A first statement that times out without a majority can leave its lock.** Six readers in A and B
   waited 5 to 10 s for rows whose writer had committed. Each time, another transaction's first statement
   on one of those rows had timed out as the majority was lost, 10 to 12 s before the reader continued.
   The inferred cause is that the client repeats a rollback only where a statement was answered.
   `docs/guarantees.md` says that it repeats it "if a statement timed out".

## Findings of earlier checks

The checks of 74ef62e, 4c6c1bf, b8a21a2 and d874c66 found no lost commit either.

| | Finding | Fixed by |
|---|---|---|
| 1 | Every new term cancelled a learner's snapshot | a939a3b |
| 2 | A partition lost its contexts in a planned switch | b8a21a2; see `simulator.md` |
| 3 | A snapshot included a commit that began after `OpenSnapshot` had returned, for as long as the clocks differed | 8a8b05d; see `snapshots.md` |
| 4 | A 300 MB partition under frequent switches was copied six times, and kept two voters until the load ended | 8243369; see `learner-catch-up.md` |
| 5 | A former leader reported its successor's context as lost, and locks outlasted an outage by over 10 s | 87cb4ce, and in part 99c2abd; see `commit-protocol.md` |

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

Those verdicts date from b8a21a2. Before d874c66, 642065d made the growth tests restart the founder
with `--join` before the cluster grows, and made the simulator wait for the growth before it
replaces nodes. That is justified: it follows a product change that `docs/operations.md` states.
The simulator damages no disk while a partition has one voter, which is a documented limit too.

## Not checked

- Production scale, and thousands of requests in flight at once.
- Expiry of outcomes, and clocks that stay wrong for long or are behind by more than the retention.
- Corrupt logs, failed syncs, full disks, torn writes and overload.
- Growth, decommission and `--trust-disk`. The check of d874c66 covered growth on one machine.
- Conditions and floors, except through `verify`.
- Power loss or a cut aimed at a switch. Which transactions had a background copy was not recorded.
- The number of snapshots that a learner needed, and the archive's size limit.
- Invalid tokens, TLS, backups and upgrades.
- Changes to tests since b8a21a2, other than those above.
