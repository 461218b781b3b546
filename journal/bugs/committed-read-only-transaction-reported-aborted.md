# A committed transaction that only read one partition had the status `aborted`

Found by a model tester, on real processes.

**Symptom.** `GetStatus` answered `aborted` for an ID from `Txn.ID` after `Commit`, or from `txn list` while the transaction was open.

**Cause.** Such a commit logs nothing, and a status query refuses an ID without a record.

**Fix.** An ID is either recorded or never shown. The leader logs the commit of a transaction whose ID a listing has shown, and a handoff carries that flag. After any other such commit, `Txn.ID` and the log of slow transactions give the zero ID. Logging every read-only commit was rejected, because it would add a disk write to each.

The client must know of that record, or it reports an unanswered commit as aborted. The leader therefore asks it to repeat the commit as a logged one.

**Cost.** One round trip and one log entry per listed read-only transaction. A leader of an earlier release ignores the flag in a handoff.

**A failover** between the listing and the commit lost the flag, so the listed ID still read as `aborted`. A leader now treats every rebuilt context as listed. A client logs the commit if another copy of its first statement may have reached a leader, which also replaces the fence that followed such a commit. Each costs one log entry, only after a fault. `TestListedReaderSeeds` finds the removal of either within 2 seeds.

**Test.** `TestIDIsZeroAfterUnrecordedCommit` in `client`, `internal/txn/read_only_status_test.go`, and `record_request_test.go` in both packages.
