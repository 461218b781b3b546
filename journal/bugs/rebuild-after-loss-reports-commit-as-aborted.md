# A rebuild after an accepted loss made a commit count as aborted

- **Found by:** a model tester, as a gap in the [refusal of resent lost commits](fast-clock-lost-commit-reported-aborted.md).
- **Symptom:** A client whose IDs were ahead lost the responses to a commit, whose home was then lost. `Run` got an abort, and its rerun applied the surviving half twice, in 4 of 4 runs. A late `Execute` likewise turned the status of an acknowledged commit into `aborted`.
- **Cause:** only a commit was checked against the loss, and a status query only if it found no context. The rebuild's statement created one, which the query then aborted.
- **Second trigger:** the child of a split took the time of a loss for its purge limit. A client that was a minute behind was therefore told to start its IDs a retention ahead.
- **Fix:** a statement that follows a commit carries that commit's age, and a detached statement its flag. Every request is checked before it runs, also in an aborted context. A prepared participant's query is checked whether or not a context exists. A child inherits its parent's purge limit.
- **What remains:** since a [later fix](lost-commit-inspected-as-undecided.md), `Inspect` answers `undecided` for such a lost commit only in a client of format version 1 or 2 (`TestKnownIssueLostCommitOfReleasedClientWithFastClockIsInspectedAsUndecided`).
- **Tests:** `TestRebuildAfterLostCommitOfClientWithFastClockIsExpired`, `TestLateStatementDoesNotAbortLostCommitOfClientWithFastClock`, `TestSlowClientDoesNotSkipRetentionAfterLossAndSplit` and `TestContextAfterLossDoesNotProveAbort` fail without the fixes.

[Loss counts](../loss-counts.md) have since closed what remained for current clients, and replaced the expected-failure tests.
