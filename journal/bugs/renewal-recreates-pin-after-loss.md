# A renewal recreated a pin that an accepted loss had dropped

**Found by** a model tester, as a lead. It was not reproduced on real processes.

**Cause.** A renewal was an ordinary pin. If the snapshot's timestamp came from a clock that was ahead of the loss, the new pin would serve it without the lost commits.

**Fix.** A renewal names an empty range, and a partition that has had a loss refuses one without a pin. Other partitions still recreate the pin, which lets a snapshot outlast their outage.

**What remains.** The renewal of a client of format version 1 or 2 equals its first pin.

**Test.** `TestRenewalRecreatesNoPinAfterLoss` failed before the fix.
