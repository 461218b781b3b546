# A gateway that was cut off reported a token of its own cluster as foreign

Found by a model tester, on real processes.

**Symptom.** For a committed transaction with a token of format version 1, a gateway that lacked the route and reached no node answered `NOT_FOUND` to `Commit`, and `STATUS_EXPIRED` to `Rollback`.

**Cause.** `resumeTransaction` took `ErrUnknownPartition`, which silence causes too, as proof that the token names a partition of another cluster.

**Fix.** It requires `ErrAbsentPartition`. [The same bug in `GetStatus`](status-expired-after-upgrade-when-nodes-unreachable.md) has the details and the cost.

**Test.** The cases `commit` and `rollback` of `TestSilenceDoesNotProveThatPartitionIsAbsent` in `client`.
