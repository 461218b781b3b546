# A renewal recreated a pin that an accepted loss had dropped

**Found by** a model tester, as a lead. Another showed it on real processes, after a split and with a released client.

**Cause.** A renewal was an ordinary pin. If the snapshot's timestamp came from a clock that was ahead of the loss, the new pin would serve it without the lost commits.

**Fix.** A renewal names an empty range, and a partition that has had a loss refuses one without a pin. Other partitions still recreate the pin, which lets a snapshot outlast their outage.

The child of a split did not inherit the loss, and now does.

The renewal of a client of format version 1 or 2 equals its first pin. The recovery therefore starts the resumed clock above those of all surviving replicas, so a recreated pin is too late for every snapshot that one of them has reached.

**What remains.** Such a client's snapshot is still served if its timestamp was ahead by more than the outage lasted, and only the lost replicas had reached it. No surviving disk then bounds it (`TestKnownIssueSnapshotOfReleasedClientReadsLostRange`).

**Tests.** `TestRenewalRecreatesNoPinAfterLoss` and `TestRecreatedPinServesNoSnapshotFromBeforeLoss` failed before their fixes.
