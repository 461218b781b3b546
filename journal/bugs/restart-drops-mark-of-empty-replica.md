# A restart dropped the mark of an empty replica

Found by a model tester, on real processes.

## Symptom

A node with a saved intact range returned with an old disk, and its empty replica of a split's child was marked. It restarted
before it had caught up, and a second disk was wiped. The child then served without an acknowledged commit.

## Cause

The log kept the mark, but a new empty replica, and the reply to a probe without a replica, derived theirs from the intact ranges alone.

## Fix

Both use `needsMark`, which includes the previous log's mark, and so does a split. That came with the fix of
[a replica that moves back](readded-replica-drops-split-child-commits.md), so nothing else was tried. It has no cost.

## Tests

`TestMarkOfEmptyReplicaOutlastsRestart` fails if `needsMark` ignores the previous log.
