# Half of a statement that timed out committed

**Found by** a model tester.

**How it showed.** A gateway's `Execute` reached one partition but not the home, and timed out. Against the manual's rule, the caller continued from the same token with other statements. `Commit` succeeded with half of the abandoned one.

**Cause.** The home had seen nothing, and the other partition could not tell whether the next request's token included its last statement.

**Fix.** First, a partition aborted if it had writes and the request had no epoch. That missed a partition that an earlier statement had used.

Now the token also holds the number of the last statement that each partition has answered, and a partition that has received a later one aborts. A split copies that number to a child that may have none of the statement's keys, so the statement that discovers a split is sent to all its parts.

It needs no format version. A released node ignores the field, and a released gateway drops it, which turns the check off for a partition until it answers another statement.

| Option | Verdict |
|---|---|
| Each partition's whole sequence number in the token | Not built. A token of 1,024 partitions would exceed 64 KiB |
| A new epoch after each write | Not built. It would cover released gateways, but abort a statement that is resent across a split |

**Cost.** Two bytes per partition in a token, three per request, and one empty statement per part of a split. Continuing after an abandoned read can now abort too.

**Tests.** `TestAbandonedFirstStatementOfPartitionDoesNotCommit` and `TestAbandonedLaterStatementDoesNotCommit` each failed without their check. `abandoned_statement_split_test.go` covers splits.
