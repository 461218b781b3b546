# A second failure right after a return

## Problem

On real machines, a failure about 0.6 s after a node's return stopped 6 of 12 key ranges until the
failed node was back, up to 11 s later ([promise check](promise-check.md)). That run kept no log of
promotions, so I could not trace it. I looked instead for everything that delays a promotion beyond a
few round trips, with an instrumented build on three virtual machines, and in the simulator.

| Return, at 3,000 payments/s | From the return until both voters have applied all promotions |
|---|---|
| Start after a power loss | 104 ms after it served |
| End of a pause | About 75 ms |
| End of a cut | About 450 ms |

The plain cases were therefore not the problem, apart from the cut.

## Causes

| Cause | Delay | Change |
|---|---|---|
| The leader had restarted during the absence, or the partition had gained a replica. It could not tell the returning voter from a replica that was being added | The whole catch-up | The descriptor lists the demoted learners |
| The partition was split off during the absence. The node could not create its replica while the parent's held the range | The parent's catch-up, and then a recovery that needs the failed node | An empty replica claims no range, so it recovers and votes at once |
| A dial that began during a cut waited for its timeout, and then dropped the buffered pings | Up to 1 s | Another connection attempt starts every 50 ms |
| A handshake that a power loss or a cut had interrupted waited for its timeout | Up to 10 s | A control connection from the peer restarts the dial |
| The leader's heartbeat arrived before the recovery had ended | Up to 100 ms | The replica answers unasked when its recovery ends, and any answer can trigger the promotion |

The checked runs had splits every 10 s and restarts of all nodes, so the first two causes were present.
I found the fourth by reading the code, and reproduced it only in a test.

## Options

| Option | Result |
|---|---|
| Let the remaining voter and the learner form a quorum without a promotion | Rejected by reasoning. The failed voter could later confirm an old disk of the remaining one without asking the learner. It must have logged the promotion first, so a few round trips are the minimum |
| Store the index of the last addition | Not built. It covers a restart, but not a partition that has gained another replica |
| Promote on the recovery probe | Not built. It saves a round trip, but the recovery can still find the disk old and mark it |
| Keep the ignored heartbeat, and handle it after the recovery | Rejected by reasoning. Its sender may have been fenced meanwhile |

An empty replica now claims its range only when it accepts a snapshot. That deleted the timer that retried
a blocked creation, and the eviction of empty children for a snapshot from before a split. When the parent
applies the split, the child continues with the term, the vote and the floor of the empty replica. While a
parent holds its range it ignores appends, because a rejection would make the leader offer a snapshot.

The same change ends the silent voter behind a blocked parent ([marked replicas](marked-replicas.md)). That
replica now exists and names the parent, and its leader lists every voter without state as lagging, so drains
are refused. Demoting it instead would alternate with its early promotion.

My first version forgot an empty replica's vote in a restart, as the code always had. That was harmless for a
marked one, but these are unmarked and now vote often. One of the simulator's seeds rolled back the disk of the
leader that such a vote had elected, and the restarted replica then elected a second leader in that term. About
9,000 seeds had passed before it. A start now keeps the term and the vote of every empty replica in the log.

`model/membership.pml` needed no change: it already lets an unmarked learner with any prefix of the log be promoted.
It has no terms, so it could not have found that fault. `model/election.pml` now covers terms and votes in 145,722
states, and finds two leaders if a restart or the split forgets the empty replica's vote.

## Results

`TestPartitionsResumeAfterCrashRightAfterReturn` crashes a node 15 simulated round trips after a return.
The eight cases with restarts or splits stopped for good before, and the four without passed.

Three virtual machines with three cores each ran 2,500 payments/s and a split every 3 s. Each row is one
run, in which the second node was killed 170 ms after it had seen the first again, and stayed away for 12 s.
No payment failed, and a probe of the newest partition took at most 464 ms. The run had no planned switches.

| Absence of 9 to 10 s | Highest p99 of a half second after the second failure |
|---|---|
| Power loss | 1,292 ms |
| Cut | 647 ms |
| Pause | 1,084 ms |

`bench failover --faults second-crash --fault-duration 8s` on two-core nodes at 6,600 payments/s, on a shared
machine, gave stalls of 2.7 and 2.8 s. The returned replicas log and apply their backlog in that time. Payments
took up to 12 s to recover from those stalls, and 6,772 and 10,027 of them failed.
