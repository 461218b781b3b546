# With five replicas, a commit was acknowledged on two disks

Found by a model tester, on real processes.

## Symptom

Two of five nodes were down for 8 s, and then a third was killed. A `put` was acknowledged at once, and the loss of the two remaining disks lost it.

The same tester found that the manual promised the impossible for a zone upgrade: with five replicas in three zones, a crash elsewhere leaves two of five
running. That served only through this bug, and only after the demotions. The manual now says which partitions stop.

## Cause

Absent voters were demoted down to two whatever the replica count, and only Raft's quorum was counted. A partition that an operator had resumed likewise acknowledged commits on one disk.

## Fix

A leader holds its output until a majority of the replicas has its applied entries, and a resumed partition accepts no commit before its running learners vote. [The decision](../copy-count.md) has the alternatives, a failed attempt and the cost.

## Test

The simulator counts the synced copies at every acknowledgement, and `TestDemotedVotersSeeds` finds two planted bugs with it. That test and the five in `sim/recovery/copy_count_test.go` fail without the fix.

The check's first version missed the unsynced records that survive a crash, and so failed one seed of 180 with three replicas.
