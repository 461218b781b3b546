# A drain ignored a cut link between the remaining voters

Found by a model tester, on real processes.

## Symptom

Nodes 1 and 3 could not reach each other. The drain of node 2 succeeded, and no partition served once it had stopped.

## Cause

Both peers had caught up through node 2, and the check used only node 2's view of who is reachable.

## Fix

A peer lists a partition in its reply only if it reaches a majority of the voters without the drained node. Nothing else was tried.
The reply is built on the control loop, which has that view.

## Test

`TestDrainIsRefusedWhileRemainingVotersAreDisconnected` fails without the fix.
