# After staggered stops of five replicas, one empty disk made them wait for a dead learner

Found by a model tester, on real processes.

## Symptom

One node was dead, and the others stopped one after another, which left two voters. All four started again, one voter on an empty disk, and waited for the dead node.

## Cause

If one of two voters has lost its data, the learners are witnesses against an old disk of the other. The rule asked all learners, since three replicas have only one.

## Fix

One of five replicas may be omitted, whether it is a voter or such a witness. The voters' replies alone cover one bad disk. The omission matters only for an undetectable rollback beside
the empty disk, with the only evidence on the dead node, which [five voters](../five-voters-and-two-old-disks.md) cannot exclude either. A sole voter still asks all its witnesses.

## Test

`TestFourOfFiveServeAfterStaggeredStopsWithEmptyDisk` fails without the fix.
