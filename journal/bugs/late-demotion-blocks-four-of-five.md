# A demotion that committed late stopped four of five replicas

Found by the [enumeration of fault sequences](../fault-sequences.md), in the simulator.

## Symptom

A region with nodes 2 and 5 was lost, node 3 restarted, and node 4 crashed. After the region's return, the four running replicas waited for node 4.

## Cause

The leader had proposed the demotion of node 2, counting the recovering node 3 as current. The entry could not commit, and stayed in the log. It committed when node 3 recovered, before node 5 had. Node 5 was then one of four voters, so it waited for node 4, whose demotion needed node 5.

## Fix

A leader proposes a demotion only if the remaining quorum has answered in its term and is not recovering. That only removes proposals, which the models allow at any step.

A voter that restarts in the round trip of a demotion can still leave such an entry.

## Test

`TestFourOfFiveServeAfterFailuresBesideRecoveringVoter` fails without the fix.
