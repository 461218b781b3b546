# `Inspect` answered `undecided` for a lost commit

**Found by** a model tester, after the fix of [the status `aborted`](fast-clock-lost-commit-reported-aborted.md).

**Symptom.** A client that was an hour ahead committed, and `partition recover --accept-loss` lost the record. `GetStatus` answered `expired`, but `Inspect` before it answered `undecided`, which the manual excludes for an acknowledged commit. A lost vote beside a prepared home had the same result. By reading, so had a late transaction of the original in a restored cluster.

**Cause.** Only a settling query checked the ID's tag and the timestamp of the prepare record.

**Fix.** Every query makes those checks. An undecided answer carries their result as a flag, which the home passes on from a participant, and which `Inspect` returns as `expired`. Nothing is logged.

Answering with the state `expired` was rejected by reasoning. Leaders send the same query about idle transactions, and so does a gateway during a commit on several partitions. No ID of a released gateway has the tag, so it could never again commit one whose home has had a loss.

**Cost.** `Inspect` answers `expired` for a new transaction without the tag that has left nothing at its home, and that transaction can still commit.

**What remains.** A client of format version 1 or 2 ignores the flag, and its `Inspect` equals the query of its gateway. `TestKnownIssueLostCommitOfReleasedClientWithFastClockIsInspectedAsUndecided` shows that.

**Tests.** `TestLostCommitOfClientWithFastClockIsInspectedAsExpired` and `TestLostVoteForClientWithFastClockIsInspectedAsExpired` fail without the fix. `TestInspectionAfterLossDoesNotEndUntaggedTransaction` checks that the query changes nothing.

[Loss counts](../loss-counts.md) have since closed what remained for current clients, and replaced the expected-failure tests.
