# Exhausted disks left the commits of released clients unanswered

- **Found by:** a model tester, as a regression of the logged refusals.
- **Symptom:** With less than half of the reserve free, each write of a client of format version 2 waited for its deadline and ended unknown, instead of failing with `ErrDiskFull`. Its locks made a delete fail.
- **Cause:** such a client's refusal must be logged, and an exhausted disk logged none.
- **Fix:** each loop logs 1,000 of them at once, and then 50 per second.
- **What remains:** beyond that rate a commit waits and is resent. Answering without a record would let a replayed copy commit after its refusal, and logging without a bound would use up the reserve.
- **Test:** `TestExhaustedDiskLogsRefusalsAtLimitedRate` fails without the fix.
