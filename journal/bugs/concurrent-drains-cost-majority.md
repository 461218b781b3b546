# Two simultaneous drains cost the majority

Found by a model tester, on real processes.

## Symptom

`node drain 1` and `node drain 2` both succeeded on three nodes. Once those had stopped, every partition was unavailable.

## Cause

Each node checked its own view, and announced its drain only afterwards.

## Fix

A node counts a peer only after that has [answered its query](drain-ignores-recovering-voter.md). If both are checking, the one with the
lower ID answers that it is draining, and the other stops counting on it. The controller's drains take the same path. The check also
covers the replicas that remain after a move, so a voter and the move's destination cannot both be drained.

Announcing the drain first and withdrawing it on a conflict was rejected, since a refused drain would already have moved leaders.

## Cost

That of the query. A node of an earlier build still decides by its own view.

## Tests

`TestExactlyOneOfTwoConcurrentDrainsSucceeds` and `TestDrainCountsReplicasAfterMove` fail without the fix.
