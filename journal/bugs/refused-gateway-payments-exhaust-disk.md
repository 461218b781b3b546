# Refused gateway payments use up the reserve of a full disk

Open. A fix was withdrawn.

- **Found by:** a model tester, on real processes.
- **Symptom:** Each gateway payment that is refused for a full disk stores about 20 bytes, without a limit. On a 200 MiB disk the node exited, which had [a second cause](log-outgrows-small-disk.md).
- **Cause:** the home logs a marker before the first `Execute`, and an abort for the status query that follows a refused `Commit`. `Rollback`, `GetStatus` and the refusal of a resent Go commit log that abort too. Both records stay for the retention, and no check of the disk covers them.
- **Measured:** one node on 600 MiB with 50 MiB free, and 128 callers for 60 s. The state grew by 1,572 KiB during 75,000 payments, and the log by 24 MiB.
- **Withdrawn fix (8a71c3a):** on an exhausted disk, a transaction's first such record needed a token of its loop's budget: 4,096 at once, and 65,536 per retention. Without one, a first statement was refused and a status query was shed, so the transaction stayed undecided. The state then grew by 24 KiB during 182,000 payments. But 4 s of refused payments used up the budget, and caused three worse bugs:
  - [A refused `Execute` kept its locks on healthy partitions](refused-execute-locks-healthy-partition.md).
  - [A refused `Commit` stayed prepared on them](refused-one-shot-commit-blocks-healthy-reads.md).
  - [A resent Go commit waited instead of returning `ErrDiskFull`](resent-go-commit-waits-on-exhausted-disk.md).
- **Why no narrower budget:** only the home's logged abort releases the other partitions. After a failed first call, neither the home nor the caller's token says whether there are any, so no `Rollback` may be shed. A caller that rolls back each refused payment then logs without a bound again. A budget for markers alone would save one record of two, and refuse reads.
- **Not built:** skipping the marker would let a stale token commit. A bound needs a record that aborts many transactions at once.
- **Related, also open:** a participant without puts or `Add`s prepares, since another one may have deletes. A transaction that is refused elsewhere, or that only reads several partitions, therefore logs without a bound too.
- **Tests:** `TestKnownIssueRefusedDetachedPaymentsLogWithoutBound` and `TestKnownIssuePreparesWithoutWritesLogWithoutBound` are the expected failures.
