# A recovery with five voters kept outdated replies

Found on real processes, by killing all five nodes under splits and leaving one of them dead.

## Symptom

Two voters missed a split. All nodes crashed, and all but one restarted with intact disks. The parent served again, but the child stayed
at `waiting for nodes [1] to confirm that the disk is current` until the dead node returned.

## Cause

The two nodes first answered for the child without a replica or a descriptor, which counts as lost data. With the dead voter, that was one
loss too many to omit it. Both got their replicas from the split a moment later, but a recovery repeated its probes only after *all* voters had answered.
Any reply that blocked the omission was thus final, also that of a voter that had caught up since.

## Fix

While the replies block an omission, the recovery asks all voters again on its ticks, and a later reply replaces the earlier one. That is the
same as the loss of the earlier probe, which `model/quorum_counts.pml` allows.

`TestFiveVotersServeChildThatTwoHaveMissedAfterCrashOfAllWithOneDead` fails without it. 1,800 simulator runs with random splits, moves, cuts and
crashes, one dead node and an intact, old or empty disk then all served again.
