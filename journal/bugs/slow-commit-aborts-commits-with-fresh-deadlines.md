# One slow commit aborted the client's commits that had their own short timeout

**Found by** a model tester.

**Symptom.** While one `Put` of a client waited 150 ms for a lock, each `Commit` with a new context of 200 ms aborted unsent, and `Run` failed at its deadline.

**Cause.** The check for a late commit assumed that the commit's context had begun with the transaction. Its "last quarter" then covered the whole of a context for one call.

**Fix.** The transaction remembers the first deadline that `Run` or one of its calls has got, and the time that was then left. Only a commit with that deadline can be late.

**Cost.** 24 bytes and a read of the clock per transaction. A transaction whose calls have different deadlines always sends its commit.

**Test.** `TestCommitWithItsOwnShortTimeoutIsSent`.
