# The end of a joint quorum left a healthy source without its vote

Found by a model tester, on real processes. It was a regression of [the joint quorum](zone-loss-during-move-loses-majority.md), and was never released.

## Symptom

Node 2 died while replicas moved from node 1 to node 4 within a zone. Node 4 died 10 s later. Up to 8 of 12 partitions stopped, although nodes 1 and 3 were healthy.

## Cause

A joint quorum ends only with the demotion of the source. The demotion of the dead node then left two voters. A source was never promoted, and the move could not complete without the dead node.

## Fix

`isPromotable` accepts a demoted source while the partition has two voters. That also covers the death of the destination, and a source that returns while the partition still has two voters.

## Cost

The partition has two voters from the second demotion to the promotion. If the dead node was not the destination, its return makes four plain voters until the source is removed. The partition needs the zone of the move until then, as it did during the failure.

## Tests

Both cases of `TestSourceOfMoveRegainsVoteAfterFailureInJointQuorum` fail without the fix. With `SOURCE_RETURNS`, `model/move.pml` checks the second demotion and the promotion beside one old or empty disk, in 2,195,062 states. It starts after the joint quorum, so it has no replica that is still joint.
