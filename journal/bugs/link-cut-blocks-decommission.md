# A link cut between the source and the destination blocked a move

Found by a model tester, on real processes. Format version 2 has it too.

## Symptom

The decommission of node 2 timed out after 35 s while its link to its replacement was cut. The leaders reached all nodes, and the partitions kept serving.

## Cause

The recovery of the new learner needed a direct answer from every voter, the source included.

## Fix

Recovery probes are relayed, as for [a restart during a link cut](restart-during-link-cut-blocks-majority.md).

## Tests

`TestMoveCompletesDuringLinkCutBetweenSourceAndDestination` fails without the fix.
