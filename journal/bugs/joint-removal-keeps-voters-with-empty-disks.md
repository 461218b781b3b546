# The change from five replicas to three could keep two voters with empty disks

Found by a model tester, by reading the [joint removal](zone-loss-during-growth-loses-majority.md) before its release. The simulator confirmed it.

## Symptom

Two of five voters had returned with empty disks, and were still waiting for the rows. The leader accepted the removal of two intact voters. Every later quorum
then needed one of the empty disks, and the leader was the only staying replica with the rows.

## Cause

The removal of a single replica waits until the others are healthy, have caught up and have lost no data. The joint removal had no such check, and the
controller's view of the partition does not replace the leader's.

## Fix

The leader refuses to begin the removal until the three staying voters pass that same check, and the controller asks again. The later steps do not wait:
a disk that is lost by then is the loss of one of three, and a joint quorum that waited would block demotions. No quorum changes, so neither do the models.

## Test

`TestJointRemovalWaitsForStayingVotersWithEmptyDisks` fails without the fix.
