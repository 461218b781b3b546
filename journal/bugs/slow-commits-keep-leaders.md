# A node kept its leaders although its commits or reads were slow

Found by a model tester, on real processes, in three forms.

## Symptom

| Fault of one of three nodes | Before | After |
|---|---|---|
| A link of 8 Mbit/s with a queue of 10 ms, at 3,000 payments/s | Up to 3,200 payments failed, and the slowest took 29 s | None failed. The slowest took 1.1, 1.3 and 2.1 s, and under 90 ms from 5 s on |
| 7% packet loss, at 2,000 payments/s | The slowest took 3 s for as long as the loss lasted | Under 40 ms from 15 s on in three runs. In the one that I traced, the leaders had left within 5 s |
| Each disk read takes 30 s | Reads timed out | The leaders leave after 0.5 s |

## Cause

A node judged its network by its pings, which are few and small and have their own connection, and its disk only by its log writes. On the saturated link, the acknowledgements for its own partitions also queued behind the other leaders' appends, so even a drain's switches timed out.

## Fix

- **Commits.** On each tick, an active leader samples the age of its oldest unapplied entry, less the round trip to its voters. It skips that if one slow follower could explain the age. The node compares the median with its peers' figures. A slow sample scores 8, any other -1, and 48 degrades the node, so that both a steady and an intermittent delay count. The node's own queues excuse a delay, unless other programs take its CPU.
- **Congestion.** Until its leaders have left, and for at most 10 s, its peers send it only the appends that a quorum needs. Its switches accept any lag, and after 0.5 s change to a target that has answered.
- **Reads.** The engine counts each read of a file in one of two generations, so it finds one that does not end without reading a clock. That covers point reads, scans, snapshots and a follower's reads.

| Step on the saturated link | Slowest payment |
|---|---|
| Eight slow samples, and 5 s without appends | 20 s and 4.9 s. The switches to the peer with the longer backlog were abandoned |
| Six samples, 10 s, and any lag | 2.9, 2.2, 2.1 and 4.9 s |
| Also changing the target | 1.3, 1.1 and 2.1 s |

| Option | Verdict |
|---|---|
| Peers report how late a node acknowledges | Not built. It needs no leaders on the slow node, but two peers must accuse it, and it adds work to each acknowledgement |
| The age of background jobs as the signal for reads | Not built. A long scan would look like a stalled disk |
| Count stalled reads as a stall | Not built. That causes a failover and a demotion, although the node can still hand off |

## Busy loops

Beside busy loops, a node had kept its leaders in four runs in which payments did not suffer, so it had no reason to move them. If its commits are slow, it now does so below the limit of starvation too. Only `TestNodeJudgesItsCommitsAndReads` shows that: with five loops on real processes, the slowest payment took 93 ms.

## Cost

Each active leader takes one sample per tick, and each read of a file makes two atomic additions. The partitions of a congested node have one current copy less for up to 10 s. Its leaders may all go to one peer, until balancing spreads them. Without leaders it has no samples, so it gets them back after the degradation and `--balance-after`; each recurrence doubles the former.

No commit or read degraded a node in `bench overload`, `hot-range`, `batch`, `storm`, `failover` or `regions`, each at a reduced size on five CPUs.

## Tests

`TestNodeWithSlowCommitsHandsOffItsLeaders` failed for both links before the fix. `TestSlowCommitsOfAllNodesMoveNoLeaders` and `TestCommitsOfDistantNodeAreNotSlow` check for false verdicts. `TestStalledReadIsFoundBesideFastOnes`, `TestCongestionEndsWithLeadersOrTimeout` and `TestCongestedNodeReplacesLaggingTarget` cover the parts.
