# With two of five replicas down, a cut link at the leader stopped the partition

Found by a model tester, on real processes, as a regression of the [count of copies](../copy-count.md).

## Symptom

Nodes 4 and 5 were dead and demoted, and the link between the leader and node 3 was cut. Nothing committed for as long as that lasted, although node 2 reached three replicas.

## Cause

The leader handed over only to a voter that reached *all* replicas. Before the count of copies, it had committed on two disks instead.

The test showed an older case, with the cut before the demotions. The leader then had no quorum, its switch waited for a third voter to get the seal, and node 2 kept following it.

## Fix

The leader hands over to a voter that reaches more replicas than it does, once a missing one is dead, or after a second if it cannot acknowledge commits. Without a majority, it asks the target to campaign at once.

## Test

`TestThreeOfFiveServeBesideCutLinkOfLeader` has both cases, and fails without the fix.
