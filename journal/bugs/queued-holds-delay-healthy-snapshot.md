# Holds from before an outage delayed a healthy snapshot

**Found by** a model tester who tried the [turns of wide cuts](blocked-wide-scans-delay-healthy-snapshot.md).

**How it shows.** 50 readers scan different wide ranges, whose first partition then loses its majority. A scan of healthy partitions took 4.7 to 19.6 s, once per outage.

**Cause, by reading.** A queued hold starts however old its survey is, and keeps the turn for about 400 ms.

**Fix.** [Holds per event loop](wide-cut-stalls-payments.md) need no turns, so no snapshot queues behind another.

**Test.** In `TestWideSnapshotsFromBeforeOutageDoNotDelayHealthyOne`, the healthy snapshot took over 3 s before the fix, and 24 ms after it.
