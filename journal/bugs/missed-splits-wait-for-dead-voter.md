# A node that had missed two splits waited for a dead voter

Found by a model tester, on real processes.

## Symptom

Node 2 was paused during two splits, and node 3 was killed. Both new partitions waited for node 3 to confirm the disk of node 2, which had not restarted.

## Cause

The child of a split recovered whenever the directory had a later descriptor of it. That guards the vote of an empty replica which this node has since removed, but any split or move triggered it.

## Fix

The child recovers only if this node has a tombstone of it, or an operator has resumed it. Otherwise it is like a replica that was paused. If it replaces an empty replica that has recovered, its own splits no longer count as known to an earlier run of the node. Nothing else was tried.

## Cost

One point read on the event loop, if the directory has a later descriptor. A child that gets its state from a snapshot still needs all voters.

## Test

`TestMissedSplitsNeedNoAnswerFromDeadVoter` fails without the fix.

`model/election.pml` has the rule, and finds two leaders in one term if a child skips its recovery after a removal or a restart. It assumes that the replica which replaces a removed one has reached its term.
