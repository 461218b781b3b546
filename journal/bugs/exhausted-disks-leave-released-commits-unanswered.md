# Exhausted disks left the commits of released clients unanswered

- **Found by:** a model tester, as a regression of the logged refusals.
- **Symptom:** With less than half of the reserve free, each write of a client of format version 2 waited for its deadline and ended unknown, instead of failing with `ErrDiskFull`. Its locks made a delete fail.
- **Cause:** such a client's refusal must be logged, and an exhausted disk logged none.
- **Fix:** each loop logs 1,000 of them at once, and then 50 per second.
- **What remains:** beyond that rate a commit waits and is resent. A released client takes `ErrDiskFull` as final, and a copy that is replayed on another connection looks like its resend. These fixes were considered, and none was built:
  - Answering without a record lets that copy commit once space is freed.
  - Remembering refusals in memory ends with the term or the process.
  - Logging without a bound, even in batches, stores an outcome per refusal for the whole retention. That uses up the reserve, which the deletes that end the shortage need.
  - Raising the watermark answers `expired` for every earlier transaction without a record, and refuses deletes too.
  - One record that refuses all such writes up to a start time would take constant space. It is new replicated state for splits, recoveries and restores, so it needs format version 3. It would not help a cluster that is still at version 2, nor a client whose clock is ahead, unless that client could block the others after the shortage. A mistake in it would commit a refused payment, whereas waiting gives no wrong answer.
- **Test:** `TestExhaustedDiskLogsRefusalsAtLimitedRate` fails without the fix. `TestKnownIssueExhaustedDiskLeavesCommitOfReleasedClientUnanswered` is the expected failure, and shows that the unanswered commit can still take effect.
