# A copy of a disk from before the upgrade was not marked

Found by a model tester, on real processes. It is a gap in the fix of [old-and-empty-disk-lose-commits-silently](old-and-empty-disk-lose-commits-silently.md).

## Symptom

Node 2's data directory was copied during a rolling upgrade, before its first start with the new build. Node 1 later missed a commit.
With that copy on node 2 and an empty disk on node 3, the partition served without the commit.

## Cause

The log records of earlier builds have no recovery count. Such a count was taken as unknown and never compared, so that a
downgrade and a second upgrade would mark nothing. An old copy has the same records.

## Fix

While a downgrade is possible, each recovery also writes its count to an engine key, which earlier builds leave alone. A record without
a count gets that one, or 0. A downgraded disk thus keeps its count, a copy has a lower one, and no count is unknown.

| Option | Why it was rejected, by reasoning |
|---|---|
| Take an unknown count as 0 once format version 3 is active | It misses the copy before the activation, and the old disk must learn the version before it answers |
| One engine key that says that the new build has run | It misses a copy that is made after a downgrade |
| End the recovery only after the key is flushed | A flush can take seconds, and a partition may be unavailable meanwhile |

## Cost

Below format version 3, a recovery starts a background flush of the engine. Concurrent recoveries share it. Each partition leaves
a key and value of 18 bytes. At version 3 there is no cost.

A current replica is marked at its second upgrade, until it has caught up, in two cases: its process ended during that flush and was
then downgraded, or its disk was replaced while it was downgraded.

## Test

`TestOldDiskOfReleaseIsMarkedAndDowngradedDiskIsNot` reads the old value without the fix, in both of its cases.
