# Concurrent scans did not open on distant nodes

**Found by** a model tester, as a regression of the [cuts](backup-has-credit-without-earlier-debit.md).

**How it showed.** With 80 ms between nodes, 200 payments/s and 20 scans/s of four partitions, a quarter to a third of the scans missed a deadline of 10 s. No fault was needed.

**Cause.** A hold with prepared writers outside its range takes about six round trips, but every snapshot began with a timeout of 100 ms. Overlapping holds then kept commits overdue, so most further holds were refused, after they had delayed the commits of other loops.

**Fix.**

- The timeouts include 16 times the latency of the probe.
- A coordinator starts its holds in batches, and pauses after each for as long as it took.
- No hold is refused for overdue commits. It waits if all active holds are earlier by their coordinators' wall clocks, and otherwise joins them. That order cannot deadlock, and a wrong clock affects only the waits.

**What failed.** Batches alone fixed scans of one range, but 64 of 400 scans of six overlapping ranges still failed. A longer window in which holds join seemed to gain little on the test's one seed, and was dropped at first.

**Cost.** A node that fails during a hold delays commits for 100 ms plus 16 round trips, instead of 100 ms. Continuous scans delay every payment. In the reproduction no call fails any more; the median scan takes 2.4 s, against 0.85 s without cuts, and the median payment 0.2 s. With six overlapping ranges they take 3.9 s and 0.7 s, and the slowest scan 8 s.

**Test.** `TestConcurrentSnapshotsOpenOnDistantNodes` failed before the fix, with one range and with several.

## The test had passed by its seed

An unrelated change to permits made it fail. On 12 seeds, the slowest snapshot exceeded its 6 s in 10, and took up to 11.4 s. Traces showed two causes:

- A hold queued behind a chain of other coordinators' holds for a second of its 1.3 s, so it timed out on the groups where it had begun at once.
- The retry paused for as long as that hold, as the batch does too, and only then probed. It thus just missed the next batch, and waited for another batch and its pause.

| Variant | Seeds above 6 s | Slowest snapshot | Slowest payment |
|---|---|--:|--:|
| Before | 10 of 12 | 11.4 s | 1.7 s |
| No second pause | 4 of 12 | 8.7 s | 1.9 s |
| And no pause for the time in queues | 2 of 12 | 6.2 s | 1.9 s, and a median 40% higher |
| No second pause, and holds join for four round trips | 6 of 48 | 8.4 s | 1.9 s |
| The same for eight round trips | 2 of 48 | 6.8 s | 2.2 s |
| The same for four, and at most 300 ms (chosen) | 0 of 48 | 5.2 s | 1.9 s |

Every snapshot opened in all of these, and the test is unchanged. Eight round trips were chosen first, but that window doubled with the timeouts. With 32 snapshot workers
and 100 ms between real processes, a model tester then saw payments take 4.9 to 7.9 s, and 1 to 7 abort per run. With the limit, three runs took 2.2 to 2.4 s and aborted none.
`TestJoinDelayStaysShortAfterHoldTimeoutsHaveDoubled` fails without it.

**Open.** Those seconds exceed the documented delay, and with skewed clocks the build from before these changes aborted two payments too
(`TestKnownIssueConcurrentSnapshotsOnDistantNodesDelayPayments`).
An attempt can still time out after a wait in a queue. Renewing the holds once all have begun would end that, and was not built.
