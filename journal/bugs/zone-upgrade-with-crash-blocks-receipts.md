# A crash during the zone upgrade stopped partitions beyond the zone's return

Found by a model tester, on real processes. The test of the fix found the second case.

## Three replicas

A zone with two of five metadata voters got SIGTERM, and a third voter crashed a second later. After the zone's return, its metadata replicas waited for the crashed node, so nobody could read the stop receipts.

The metadata partition has no receipts, and in a cluster with three replicas it [omits no voter](../five-voters-and-two-old-disks.md). It now demotes a voter whose pings announce its exit, and that process waits up to 1.5 s for it.
The returning learners then need only the voters that remain after the demotion of the crashed one.

**Rejected.** Omitting a metadata voter while two others have kept running would have been three lines, but it is the counterexample of `TWO_OLD_DISKS` in `model/five_voters.pml`.

**Failed attempt.** Without the wait, a crash 100 ms after the signal left the second voter undemoted in one of the first two seeds.

A crash *before* the zone has stopped still leaves too few copies to store the receipts. The partitions that have replicas on both nodes then wait, as for any restart within 5 s of a death. A node of an earlier release announces no exit.

## Five replicas

The same steps stopped some partitions for good, whenever the crash came. When the zone returned, the leader saw one node as healthy a moment before the other, and proposed the demotion of the latter.
The pending four voters included the crashed node, so neither recovery could omit it.

While five voters are the newest committed ones, a recovery asks those five, and every commit is on three of them even if the pending change has committed. It can therefore omit any one. The demoted voter
may then have the only other copy, so such a recovery keeps that voter's reply as its floor. `model/quorum_changes.pml`, which drops no floor, passes with that rule.

## Test

`TestPartitionsServeAfterZoneUpgradeWithCrash` has five times of the crash for each replica count, and eight of its ten cases fail without the fixes. Each passed 60 seeds.
