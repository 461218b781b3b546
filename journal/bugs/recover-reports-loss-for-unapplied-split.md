# An unapplied split is reported as a loss

- **Found by:** a model tester.
- **Symptom:** Both followers acknowledged a split and crashed. The leader published it, and was lost. `partition recover --confirm` refused, and `--accept-loss` kept every key (4 of 6 runs). Before the fix for [two old disks](recover-confirm-reports-all-kept-for-old-disks.md), both failed (6 of 7).
- **Cause:** A log's pending descriptors omit splits, and the child's empty replicas count as a loss.
- **Attempt:** Each replica listed the descriptors after its unapplied splits as pending, and the plan counted an empty child as a voter if its parent's log had the split. `--confirm` then succeeded and kept every key (3 of 3 runs).
- **Why it was dropped:** It hid a real loss. Both followers' disks were copied after the crash, all three nodes restarted and committed two more keys, and the leader was then lost and the copies restored. `--confirm` succeeded without those keys (3 of 3 runs). Without the attempt, it refuses (3 of 3).
- **No safe fix:** The survivors start from the same disks in both cases, and the other nodes have the same descriptors. Terms and leader hints are not gossiped. A rule that accepts the first case therefore accepts the second.
- **Tests:** `TestKnownIssueUnappliedSplitIsReportedAsLoss` is expected to fail. `TestOldDisksWithUnappliedSplitAreReportedAsLoss` fails with the attempt.
