# `node list` showed a wiped node as caught up

Found by a model tester, on real processes.

## Symptom

For about 100 ms after its start, a node with an empty disk was `up` with no recovering replicas. A script that followed the manual
then wiped the next disk, and all partitions stopped.

## Cause

The listing counted the replicas that the node reported, and it had none yet. It also omitted the metadata partition. `/readyz`,
`diagnose` and drains each had another rule.

## Fix

All four use `ReplicaStatus.IsCatchingUp`. `recovering_count` is at least 1 while that holds for any replica, the metadata partition's
included, and while the node waits for its cluster or lacks replicas. `diagnose` reports a node that lacks replicas.

A new state or field was rejected, since it would not protect the scripts that follow the released manual.

## Cost

`recovering_count` can be 1 while `replica_count` is 0.

## Tests

`TestNodeSummaryHasRecoveringCountUntilNodeHasCaughtUp` fails without the fix.
