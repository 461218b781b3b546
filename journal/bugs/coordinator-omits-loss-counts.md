# Conflicts had unknown outcomes long after an accepted loss

Found by checking the history of a real cluster that had accepted a loss before its load began: 3 of 3 runs, with 12 and 17 transactions in two of them. Runs without a loss passed.

**Symptom.** At format version 4, a conflict during a commit on several partitions ended as an unknown outcome with the status `expired`, instead of a retryable abort. `Inspect` also answered `expired` for a commit in progress.

**Cause.** The coordinator began its round with a description of its own prepare record that lacked the loss counts. It therefore asked with count 0, which is stale for good on a partition with a loss. `TestLossCountSeeds` passed with this bug.

**Fix.** `GetPreparedOutcome` includes the counts, so every description of a prepare record has them.

**Limit.** A record that was prepared before its leader knew of version 4 has no counts, and can still end as `expired` after the activation.

**Test.** `TestCoordinatorQueriesWithLossCountsOfItsRecord` in `internal/txn`.
