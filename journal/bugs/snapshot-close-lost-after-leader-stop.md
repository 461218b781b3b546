# `Snapshot.Close` was lost after the leader's node had stopped

Found by a model tester, on real processes.

**Symptom.** 1,024 closed snapshots kept their pins, and every scan over two partitions failed at the limit.

**Cause.** `Close` sent one unacknowledged `Unpin` to the cached leader.

**Fix.** The client repeats it in the background, as it does a rollback. A leader without the pin confirms its leadership before it acknowledges.

**Cost.** One more request and confirmation per snapshot and partition.

**What remains.** Since a [later fix](locks-outlast-their-transaction.md), `Client.Close` repeats the `Unpin` for up to a second. If the client crashes, or no leader answers in that second, the pin ends at its timeout.

**Test.** `TestSnapshotCloseFollowsFailoverAndSplit` in `client`, and `TestRepeatedUnpinNeedsLeadershipAndCurrentRange` in `internal/txn`.
