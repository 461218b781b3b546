# Snapshots that waited for an outage delayed those of healthy ranges

**Found by** a model tester. The [turns of wide cuts](concurrent-cuts-stall-payments.md) had caused it.

**How it showed.** With 50 wide snapshots waiting for an unavailable partition, a scan of healthy partitions took 10 s.

**Cause.** A survey kept its loop's turn until its timeout.

**Fix.** A first attempt only repeated an unanswered survey without the turn, after which the first healthy scan still took 8.2 s. A survey keeps the turn for at most 100 µs per target, and a repetition for silent partitions needs none. The hold takes a turn of its own.

**Test.** `TestBlockedWideSnapshotsDoNotDelayHealthyOne` failed before the fix. The reproduction passes.

[Holds per event loop](wide-cut-stalls-payments.md) have since replaced this fix. The test remains.
