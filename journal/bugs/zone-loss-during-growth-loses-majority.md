# The loss of a zone stopped the partitions that were changing between three and five replicas

Found by a model tester, on real processes.

## Symptom

One of three zones was killed during `cluster set --replicas 5`, or `--replicas 3`. Half of the partitions had four voters, two of them in that zone, and stayed unavailable.

## Cause

Replicas were added and removed one at a time. Four voters in three zones always have a pair, so no order of single changes helps. Promoting two learners one right after the other would only shorten that state.

## Fix

The descriptor names both replicas in a `Resize`. They catch up as learners, and become voters in one joint quorum, which needs a majority of the five and one of the three. A removal takes the same steps backward.

- The learners do not count for the [copies of an acknowledgement](../copy-count.md), or one failure would stop the partition until a copy had arrived.
- A failure before the joint quorum removes both learners, and the controller starts again later. That repeats their copies, but leaves demotions and moves as they were.
- A recovery in the joint quorum asks all three voters. `model/quorum_changes.pml` passes in both directions, in 9.1 and 8.7 million states, and loses a commit if the recovery omits one of them.

It needs format version 5. Before that, and if a dead node's replica is the one to go, a partition still passes through four voters.

## Test

`TestPartitionsSurviveZoneLossAtEachStepOfResize` fails without the fix in both directions. `TestJointResizeSeeds` finds the planted loss of the smaller majority, and `TestVoterCountSeeds` passed 300 seeds with old and empty disks.
