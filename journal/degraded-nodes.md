# Slow nodes, and the time of a failover

## Problem

A leader's disk at 20 operations/s gave payments of 19 s, and 50 ms of delay on one node gave 12 s.
The only sign of a bad disk was 500 ms without any completed sync, which a sync of 450 ms never
gives. Nothing measured links. The same absolute timeout also misfired: with all three simulated
disks at 450 ms, and then two, the release started 102 switches and campaigns in 10 s.

## Decision

Each node measures itself, reports its figures in its pings, and announces its own verdict. Every
other node then has the same opinion without a vote, and a peer of format version 1 ignores the fields.

| Question | Choice | Rejected, by reasoning unless stated |
|---|---|---|
| What is a slow disk? | The shortest wait of a log write per 100 ms, or the age of the oldest if none ended | A mean, which one outlier or a busy processor raises. Completed writes alone would report a slow sync only after it |
| Whose fault is a slow link? | A node's figure is the lower median of its round trips, so it is high only at the slow end | Accusations by peers, which need agreement. The kernel's round trip, which does not see a proxy |
| Against what? | The node's lowest of four samples against four times the median of all nodes' highest | Like against like: when all nodes slow down, the first to notice would blame itself |
| Distant or slow? | Slow only at four times the lowest round trip that either end has measured | Zone labels: three zones with one bad link look like three zones with one far away. Only the node's own history: a restart would clear the verdict |
| Saturation? | A latency below four times the delay of the node's own ticks does not count | |
| Is it a stall? | No. One measurement gives two verdicts, and the stall's timeout now grows with the median | Treating slow as stalled, which causes elections and a demotion, and so aborts |
| Return of leaders | The verdict lasts 5 s longer, and the balancer waits its minute | A second mechanism that remembers the leaders |

A degraded node stays a voter, and the handoff does not touch its disk: the two followers commit the
chunks, so the copy no longer goes to the target alone.

Two wrong guesses failed in the simulator. A window of four samples for the peers' figures was too
short: when a common slowness ended, the node whose last sync ended latest blamed itself. A peak now
lasts for twice its own length. And a delay of 300 ms did not keep a degraded node from winning an
election. Its vote takes two slow syncs, so the other candidate kept timing out; such an election now
gets a second more.

## Figures

Three two-core virtual machines and a four-core driver, with about 2 ms between them. 200,000 accounts,
`bench payments --hot-payee-rate 20 --rate 6900`, which is 60% of the measured 11,519/s. Each fault
lasted 6 s, and one 20 s. The figure is the slowest payment, in ms; without a fault it was 40 to 330
in each second. No payment failed. The first and the last row were verified.

| Build | Disk at 20 operations/s | 50 ms of delay |
|---|---|---|
| Before | 2,992 | 4,133 |
| With the verdict | 603, 605, 574 | 728, 735, 717 |
| Also with the shorter timeout below | 588, 638, 660 | 680, 535, 740 |

The verdict came 0.4 to 0.6 s after the fault. At the default `--hot-payee-rate` and 4,800/s, the lock
queue of one payee already grew without any fault, and the run ended at 10 s, although the leaders moved.

Saturation by up to 2,048 workers, and 30,000 arrivals/s, caused no verdict and no suspicion. Nor did
50 ms on all three nodes. With all three disks limited for 10 s, none was degraded, but after 9 s two
nodes reported a stall, and 16 transactions were rebuilt. I did not find what had blocked them.

## Failover

In the simulator, with 500 transfers/s on six partitions and 40 seeds, the slowest transfer after a
pause was about 70 ms behind the election. So the time was in detection, and not in the client,
rebuilds or resolution. After a kill it took at most 48 ms.

| Slowest transfer after a pause, ms | Least | Median | Most |
|---|---|---|---|
| Before | 548 | 621 | 688 |
| Timeout from the last ping, with its own timer | 427 | 479 | 798 |
| Also ending split votes | 427 | 479 | 553 |

**Detection** followed the age of the last echo and waited for a tick, so it took 500 to 700 ms, and
an election needs the later of two voters. It now takes 350 to 450 ms on a quiet node. Eight times the
recent delays are added, so a busy node keeps the old timeout.

**Split votes** caused the 798 ms. A first pre-vote is dropped if the other voter still trusts the
leader, and its repetition then meets that voter's own. Both become candidates and wait about 300 ms.
That would explain the earlier 379 ms after a kill and 1,116 ms after a pause, which were not traced.
One candidate now starts the next term at once. That first failed in one seed of three, because Raft
counted the refusal of an older pre-vote; such refusals are now dropped.

**The backlog** decides the rest. These runs shared 32 cores with other work, at load averages of 50
to 95. At 5,000/s, two kills gave 73 and 72 ms even before these changes. At 8,000/s on two-core nodes,
alternating, with two pauses in each run:

| Build | Failover, ms | Slowest payment, ms |
|---|---|---|
| Before | 726, 1,068; 670, 1,051; 1,134, 1,063 | 1,466, 2,636; 713, 3,185; 2,724, 6,382 |
| Shorter timeout | 462, 854; 478, 592; 614, 589 | 559, 926; 2,000, 8,675; 2,122, 636 |
| Also queueing the backlog | 484, 638; 577, 1,363; 536, 558 | 592, 781; 1,079, 6,492; 584, 609 |

Payments of seconds come with refusals: the successors shed part of the backlog, and the client defers
the reruns beyond its budget by 200 ms, then 400, then 800. Commit 6d792e0 let a loop queue for 250 ms
during 1.5 s after such a takeover. In six simultaneous pairs at 9,000/s it gave 547, 720, 5,194, 3,338,
3,510 and 2,363 ms, against 688, 664, 2,339, 3,402, 4,633 and 5,177, and it still shed thousands in the
same four pairs. Two starved nodes probably could not carry that rate at all, so I removed it.

That was wrong: the machine had hidden the gain. At load averages of 22 to 45, with one fault per run:

| Slowest payment, ms | Shedding the backlog | Queueing it |
|---|---|---|
| Pause at 11,500/s, alternating | 644, 946, 2,433, 998, 2,191 | 588, 628, 653, 667, 774 |
| Pause at `--load-fraction 0.6` | 2,744, 2,345, 911 | 729, 673, 862 |
| Cut at `--load-fraction 0.6` | 847, 2,621, 2,585 | 850, 1,182, 1,205 |
| Kill at `--load-fraction 0.6` | 167, 118, 150 | Not measured |

The rows at a fraction did not alternate, and their rates were 8,700 to 13,500/s on the left and 7,000
to 11,100/s on the right. Also lifting the limit on lock waiters gained nothing (617 to 767 ms). The
queueing is back, and now starts when a peer fails or becomes degraded.

**Repeated faults still miss the targets.** `bench failover` does not return a node's leaders between
rounds, and the balancer waits a minute. Elections spread leaders without regard to how many a node
has, so one two-core node soon leads 12 to 16 of 16 partitions, more than it can serve at this rate.
Two such runs without the queueing, at load averages of 43 to 93, had payments of up to 10 s, shed
16,692 and 347,949, and one catch-up took 92 s. Ranking candidates by their leader counts is untried.

## The switch as a type

`switcher` reaches its leader only through `switchSource`, and the switchers of a loop share a
`switchScheduler`. The trace hashes of 150 simulator seeds were equal before and after the move.

## Who wins a failed node's partitions

I expected to need leader counts in the pings. A trace on virtual machines showed another cause: of three
failovers, the survivors took 7 and 1, 9 and 3, and 8 and 1 partitions. They suspect a silent node up to a
ping interval apart. The later one dropped the earlier one's pre-votes, since it still trusted the leader,
and then won every election before the other's backoff had ended. It now keeps the last such pre-vote, and
answers it once it suspects the leader too, unless it ranks first. In the simulator, 8 and 0 became 4 and 4,
or 5 and 3 when two pre-votes cross.

Two-core nodes at 60% of capacity (15,100 to 17,200 payments/s), with faults of 7 s, alternating on an
otherwise idle machine that ran a second cluster on other cores:

| Slowest payment, ms | Before | After |
|---|---|---|
| Pause | 5,583, 2,585, 2,865 | 907, 766, 1,240 |
| Its return | 337, 258, 300 | 112, 146, 229 |
| Cut | 1,541, 4,596, 3,682 | 1,002, 690, 801 |
| Its return | 126, 99, 103 | 81, 53, 117 |
| Failed payments | 5,134, 175, 0 | 0, 0, 0 |

Each survivor led 8 of 16 partitions in all six failovers after the change. A planned switch from the winner
to the voter with fewer leaders was not built. It would also correct for a longer log, but it adds a pause
during the backlog, and makes the failover's aborts look like those of a switch. `bench failover` now moves
the leaders back between rounds.
