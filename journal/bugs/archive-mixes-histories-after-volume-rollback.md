# After a rollback of all volumes, a restore held rows that never existed

**Found by** a model tester, on real processes.

**Symptom.** Alice paid 800 before the rollback and 700 after it, from 1,000. The restore had both payments.

**Cause.** The log tasks resumed at the rolled-back progress, and a reader joins overlapping objects as one history.

**Fix, cost and rejected options.** The history check of [the destination is the truth](../archive-destination-is-truth.md).

**Test.** The volume rollbacks of `TestArchiveRestoresOnlyRecordedInstantsUnderFaults` in `e2e`.
