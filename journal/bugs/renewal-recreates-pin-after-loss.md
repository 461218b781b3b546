# A renewal recreated a pin that an accepted loss had dropped

**Found by** a model tester, as a lead. Another showed it on real processes, after a split and with a released client.

**Cause.** A renewal was an ordinary pin. If the snapshot's timestamp came from a clock that was ahead of the loss, the new pin would serve it without the lost commits.

**Fix.** A renewal names an empty range, and a partition that has had a loss refuses one without a pin. Other partitions still recreate the pin, which lets a snapshot outlast their outage.

The child of a split did not inherit the loss, and now does.

The renewal of a client of format version 1 or 2 equals its first pin. The recovery therefore starts the resumed clock above those of all surviving replicas, so a recreated pin is too late for every snapshot that one of them has reached.

**A timestamp that only lost replicas had reached** was still served to such a client, since no surviving disk bounds it. Its later requests do differ, however. To open a snapshot, every client either gets one timestamp from all its pins and reads at that, or first sends each partition an empty read. A renewal does neither. On a partition that has had a loss, a new pin therefore logs the timestamp that it reports, and serves only that one and those of its cuts until an empty read has been logged.

Two cheaper checks were rejected by reasoning. Refusing a read above the partition's clock misses one that follows the next commit. Keeping the reported timestamps in the leader's memory either misses a read after a switch, or ends a new snapshot then.

**Cost.** On a partition that has had a loss, and on those split off it, opening a snapshot takes up to two more log entries, for ever. A released client's renewal no longer revives an expired pin there. The entries need format version 3, so the bug remains until that is active.

**Tests.** `TestRenewalRecreatesNoPinAfterLoss`, `TestRecreatedPinServesNoSnapshotFromBeforeLoss` and `TestSnapshotOfReleasedClientDoesNotReadLostRange` failed before their fixes. `TestSnapshotsOpenAfterLossDuringPaymentsAndSwitches` checks that no new snapshot is refused.
