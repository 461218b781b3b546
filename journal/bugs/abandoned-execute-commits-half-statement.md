# Partly open: half of a statement that timed out committed

**Found by** a model tester.

**How it showed.** A gateway's first `Execute` reached one partition but not the home, and timed out. Against the manual's rule, the caller continued from the same token with other statements. `Commit` succeeded with half of the abandoned one.

**Cause.** The home had seen nothing, and the other partition let a later request without an epoch adopt its context.

**Fix.** A partition aborts if it has the writes of an earlier statement, and the request has no epoch. A token that included that statement would have one.

**What remains.** If an earlier statement has already used that partition, the token has its epoch, and the abandoned writes still commit. A token would have to hold each participant's last sequence number, which is a new token format. That was not attempted.

**Tests.** `TestAbandonedFirstStatementOfPartitionDoesNotCommit` failed before the fix, and the reproduction passes. `TestKnownIssueHalfOfAbandonedLaterStatementCommits` shows the rest.
