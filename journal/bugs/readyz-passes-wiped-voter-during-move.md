# `/readyz` passed a wiped voter during a move

Found by a model tester, on real processes.

## Symptom

A node with an empty disk was ready after 1 s, while another replica of its partition was moving. The next disk was replaced, and the
partition stopped.

## Cause

The check skipped every replica of a moving partition.

## Fix

It uses the [same rule as `node list`](node-list-shows-wiped-node-as-caught-up.md), which skips only a replica that the partition does not
need: a leaving learner, or the destination while the source still votes. Counting every learner was rejected, since a node of a large
cluster would rarely be ready.

## Cost

A node is not ready while it receives the replacement of a dead node's replica.

## Tests

`TestReadinessIgnoresOnlyExtraReplicaOfMove` fails without the fix.
