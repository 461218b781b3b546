# Concurrent wide snapshots stalled payments

**Found by** a model tester. The fix of [snapshots under clock skew](backup-has-credit-without-earlier-debit.md) had caused it.

**How it showed.** 32 simultaneous snapshots of 1,000 partitions stalled payments for 6 to 10 s. With 64, none opened within a minute, and a payment took 35 s.

**Cause.** Each snapshot made its own attempts, all on one loop. Their messages delayed each other beyond the holds' timeouts, and every failure sent more of them and doubled the holds.

**Fix.** Up to 64 snapshots of one range share an attempt. Attempts on 16 or more partitions take turns on their loop, and each leaves the commits as much time as it took from them. Coordinators on different loops still run side by side.

**Result.** 64 snapshots opened in 1.8 s, and the slowest payment took 0.34 s, in one run. Without cuts the tester had measured 1.8 s and 0.39 s.

**Test.** In `TestConcurrentWideSnapshotsDelayPaymentsBriefly`, a payment took 22 s before the fix.

[Holds per event loop](wide-cut-stalls-payments.md) have since replaced this fix. The test remains.
