# An unapplied split is reported as a loss

- **Found by:** a model tester.
- **Symptom:** Both followers acknowledged a split and crashed. The leader published it, and was lost. `partition recover --confirm` refused, and `--accept-loss` kept every key (4 of 6 runs). Before the fix for [two old disks](recover-confirm-reports-all-kept-for-old-disks.md), both failed (6 of 7).
- **Cause:** A log's pending descriptors omit splits, and the child's empty replicas count as a loss.
- **Fix:** Not attempted. It must report unapplied splits, and also plan no loss for a child that awaits an intact parent. The first alone would probably make both commands fail again.
- **Test:** `TestKnownIssueUnappliedSplitIsReportedAsLoss` is expected to fail.
