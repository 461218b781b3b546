# With five replicas, a crash beside exhausted learners stopped reads and deletes

Found by a model tester, on real processes, as a regression of the [count of copies](../copy-count.md).

## Symptom

Two nodes had been demoted for their exhausted disks, and a third crashed. Reads and deletes hung, while `partition list` said that they were accepted.

## Cause

An exhausted learner drops entries, so no third copy arrived. The status counted it as healthy.

## Fix

The leader promotes an exhausted learner whose copy it needs, and keeps it a voter. Writes are then refused, as with a full voter of three.

A learner that is megabytes behind stays one, since the catch-up would take its last space and end the node. The partition is then reported as unavailable, with the reason: three of five replicas have failed.

## Test

`TestExhaustedLearnerProvidesThirdCopyOfDeletes` has both cases, and fails without the fix.
