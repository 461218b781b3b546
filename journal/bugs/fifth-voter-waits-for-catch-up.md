# Five replicas did not survive two failures while a third caught up

Found by a model tester, on real processes.

## Symptom

A node returned behind a slow link, and two others were killed during its catch-up. Three of five replicas ran, but only two of four voters.

## Cause

Only a third voter was promoted before its catch-up.

## Fix

A learner is promoted early whenever the quorum stays within the [copies that an acknowledgement needs](../copy-count.md). With five replicas that includes the fourth voter, for
the return of a region. The models allow a promotion at any time.

## Test

`TestFiveReplicasSurviveTwoFailuresDuringCatchUp` fails without the fix, for one returning node and for two.
