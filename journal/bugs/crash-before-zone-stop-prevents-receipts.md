# A crash just before a zone's SIGTERM stopped partitions beyond the zone's return

Found by the test of an [earlier fix](zone-upgrade-with-crash-blocks-receipts.md).

## Symptom

With three replicas, a node crashed, and a zone with two of the five metadata replicas got SIGTERM within 5 s. After the zone's return, the partitions that it shared with the crashed node waited for that one.

## Cause

A stopping node silenced all its replicas before it stored its receipt. Only two metadata replicas then answered, and an acknowledgement needs three copies, so neither node stored one.

## Fix

Only the replicas that a receipt describes have to be silent. The metadata replica has no receipt, and now runs until the exit, so it supplies the third copy of its own node's receipt. Neither node needs the other to stay.

`model/stop_receipt.pml` is unchanged: it silences the user partition's replica, and has the metadata partition as a set of registers.

**Rejected.** Delaying the stop until the crashed voter is demoted would also help clusters without receipts, but would add 5 s per node to a staggered stop of the cluster.

## Cost

One comparison per message to a peer, instead of an atomic load per frame.

## Test

`TestPartitionServesAfterCrashJustBeforeZoneStop` and four cases of `TestPartitionsServeAfterZoneUpgradeWithCrash` fail without the fix.

## What remains

A model tester stopped a zone's third node 50 ms after its two metadata replicas, on real processes. It stored no receipt. A metadata replica could wait for its zone before it exits, but cannot know
when, or whether, the others will get their signal. The manual's [additional step](released-zone-stops-with-two-metadata-votes.md) now applies to every build instead.
