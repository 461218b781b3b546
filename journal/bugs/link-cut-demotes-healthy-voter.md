# A leader with a cut link demoted a healthy voter

Found by a model tester, on real processes.

## Symptom

The link between nodes 1 and 2 was cut for 7 s, and node 1 was then killed. Its partitions stayed unavailable, although nodes 2 and 3 had never failed.

## Cause

The leader demoted node 2 on its own view alone, and so became one of only two voters.

## Fix

The answer to a heartbeat lists the replicas that the follower finds unhealthy or dead. A demotion needs the agreement of a remaining voter.

That alone would leave the third replica without entries, and a node that was demoted earlier without a promotion, for as long as the cut lasts. A voter that has reached all replicas for a second, while the leader finds one dead, therefore takes over in a planned switch.

## Cost

A demotion takes up to a tick and a round trip longer. During a cut between two of three nodes, the third leads all partitions. If both nodes of the cut restart, their recoveries wait for the link. A follower of an earlier build sends no list, and counts as agreeing.

## Test

`TestCutLinkMakesNoNodeIndispensable` fails without the fix, in all three variants.
