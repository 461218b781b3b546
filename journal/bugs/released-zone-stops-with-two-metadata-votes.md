# The zone upgrade from format version 4 did not tolerate a crash

Found by reading. The [earlier fix](zone-upgrade-with-crash-blocks-receipts.md) is in the stopping node, and in an upgrade that node runs the release.

## Symptom

With three replicas, a zone with two of the five metadata replicas stops, and a third crashes within 5 s. After the zone's return, the metadata partition waits for the crashed node, and so does each restart that needs a receipt.

## Options

| Option | Verdict |
|---|---|
| The new build omits the crashed voter in its recovery | Rejected. That is the counterexample of `TWO_OLD_DISKS` in `model/five_voters.pml` |
| The drain demotes the zone's metadata replicas | In the first zone, the leader runs the release too |
| The returning replica takes its own receipt from its log as proof that its disk is current | Rejected. The release does not wait for that entry on its own disk, and the rule would serve one upgrade |
| The manual stops one metadata replica at a time | Chosen. Three of five then remain after a crash, which store the receipts and commit the demotions |

## Cost

One more restart and wait in each zone with two metadata replicas, which needs fewer than five zones.

## Test

`TestZoneUpgradeOfReleaseToleratesCrashes` upgrades six nodes of the release under payments, with three and five replicas, and a crash before each step. Without the additional step, its first crash stopped the reads until the run was ended after 70 s.
