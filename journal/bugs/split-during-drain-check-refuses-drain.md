# A split during a drain's check refused the drain

Found by a model tester, on real processes.

## Symptom

In a healthy cluster with one node of the format-2 release, `node drain` was refused for lack of a majority if a partition split
during the 2 seconds for which the check waits for that node.

## Cause

The check compared each peer's first reply with the node's current descriptors. A child that was newer than the reply counted as not caught up.

## Fix

A child that is split off during the check takes the answer for its parent, whose replicas it has. Asking the peer again was rejected by
reasoning: it may not have applied the split yet. The check keeps one list of the node's descriptors.

## Test

`TestSplitDuringDrainCheckDoesNotRefuseDrain` fails without the fix.
