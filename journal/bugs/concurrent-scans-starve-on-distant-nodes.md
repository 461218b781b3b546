# Concurrent scans did not open on distant nodes

**Found by** a model tester, as a regression of the [cuts](backup-has-credit-without-earlier-debit.md).

**How it showed.** With 80 ms between nodes, 200 payments/s and 20 scans/s of four partitions, a quarter to a third of the scans missed a deadline of 10 s. No fault was needed.

**Cause.** A hold with prepared writers outside its range takes about six round trips, but every snapshot began with a timeout of 100 ms. Overlapping holds then kept commits overdue, so most further holds were refused, after they had delayed the commits of other loops.

**Fix.**

- The timeouts include 16 times the latency of the probe.
- A coordinator starts its holds in batches, and pauses after each for as long as it took.
- No hold is refused for overdue commits. It waits if all active holds are earlier by their coordinators' wall clocks, and otherwise joins them. That order cannot deadlock, and a wrong clock affects only the waits.

**What failed.** Batches alone fixed scans of one range, but 64 of 400 scans of six overlapping ranges still failed. A longer window in which holds join gained little in the simulator, and was dropped.

**Cost.** A node that fails during a hold delays commits for 100 ms plus 16 round trips, instead of 100 ms. Continuous scans delay every payment. In the reproduction no call fails any more; the median scan takes 2.4 s, against 0.85 s without cuts, and the median payment 0.2 s. With six overlapping ranges they take 3.9 s and 0.7 s, and the slowest scan 8 s.

**Test.** `TestConcurrentSnapshotsOpenOnDistantNodes` failed before the fix, with one range and with several.
