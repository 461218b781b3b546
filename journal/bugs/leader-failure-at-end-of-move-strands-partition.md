# A leader's failure at the end of a move stopped the partition

Found by a model tester, on real processes.

## Symptom

Node 1 committed the removal of node 3, and failed before nodes 2 and 4 had the commit index. They never elected a leader. No status gave a reason, and `partition recover` changed nothing.

## Cause

Raft counts the applied voters, so the survivors needed three of four votes, and node 3 had deleted its replica. The status and the plan of the recovery counted node 3, because its node was reachable.

## Fix

The directory already showed the removal as committed. Its word had been [rejected](../early-promotion.md), since an overwritten entry can hold an equal descriptor. A descriptor now also holds the generation and term of the entry that changed its members, which identify that entry. A replica without a healthy leader commits up to it. A new leader that cannot commit steps down after a second to do so. This also resumes a partition whose follower has missed the commit of a promotion.

A build of format version 2 copies both fields unchanged, so they still name a committed entry. Its own changes cannot be recognized. The status and `partition recover` now handle those, by not counting a removed replica.

Letting a removed replica keep voting was not built: it has no log with which to judge a candidate.

## Cost

A few bytes per descriptor.

## Tests

`TestPartitionSurvivesLeaderFailureAtEndOfMove` and `TestOperatorResumesPartitionWhoseFollowersMissedCommitOfRemoval` fail without the fix. `model/move.pml` checks the rule, and its replicas diverge if the term is ignored.
