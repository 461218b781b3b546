# A wide outage expired a renewed snapshot

**Found by** a model tester.

**How it shows.** With 1,303 of 2,500 partitions unavailable, a renewed snapshot with a timeout of 15 s expires on the healthy ones. By arithmetic, a backup needs about 10,000 unavailable partitions for that.

**Cause.** A renewal has 128 calls in flight, and each unavailable partition occupies one for 3 s.

**Fix.** The client starts the renewals of 128 partitions at a time, evenly spaced over the interval, and none waits for earlier ones. A renewal also names an empty range, so it starts no new cut after the coordinator's leader has changed.

**Tests.** `TestRenewedSnapshotOutlastsOutageOfMostPartitions` and `TestRenewalAfterSwitchNeedsNoCut` failed before the fix. The reproduction passes.
