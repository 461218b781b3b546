# Refused gateway payments used up the reserve of a full disk

- **Found by:** a model tester, on real processes.
- **Symptom:** Each gateway payment that was refused for a full disk stored about 20 bytes, without a limit. On a 200 MiB disk the node exited, which has [a second cause](log-outgrows-small-disk.md).
- **Cause:** the home logged a marker before the first `Execute`, and an abort for the status query that follows a refused `Commit`. `Rollback` and `GetStatus` log that abort too. Both records stay for the retention, and no check of the disk covered them.
- **Fix:** on an exhausted disk, the first of these records of a transaction needs a token of its loop's budget: 4,096 at once, and 65,536 per retention (`internal/txn/record_budget.go`). The outcomes expire at that rate, so their space is bounded. Without a token nothing is logged, and the transaction stays undecided:
  - A first statement is refused, unless its writes on the home are all deletes.
  - A status query is shed, so every client repeats it. A gateway stops after 250 ms if the query follows a refused commit, and answers `RESOURCE_EXHAUSTED`.
  - The empty context of a refused commit is removed. It would have expired, and a resent commit would have logged that abort.
- **Measured:** one node on 600 MiB with 50 MiB free, and 128 callers for 60 s. Before, the state grew by 1,572 KiB during 75,000 payments, and the log by 24 MiB. Afterwards the state grew by 24 KiB during 182,000, and the log not at all.
- **Cost:** while callers use up the budget, a gateway transaction cannot begin with a read, and a rollback or status query waits if its transaction has neither a context nor a record. For 10 s after a refusal, a first statement on that home takes one more round trip.
- **Failed attempt:** a refused first statement left its locks on the other participants until the timeout. The gateway first repeated the home's refusal by itself for a second, but all callers passed together when that ended, and 31 of 210,000 payments aborted on such locks. It now sends the statement to the home first. Only those statements leave locks that precede the first refusal.
- **Not built:** skipping the marker would let a stale token commit. The rate of 50 per second for [released clients](exhausted-disks-leave-released-commits-unanswered.md) would store 4 million transactions per loop and day.
- **What remains:** a participant without puts or `Add`s prepares, since another one may have deletes. A transaction that is refused elsewhere, or that only reads several partitions, therefore still logs without a bound, as does one that begins with a delete. `TestKnownIssuePrepareWithoutWritesIgnoresRecordBudget` is the expected failure.
- **Tests:** `TestRefusedDetachedPaymentsStopLoggingOnExhaustedDisks` and `TestRefusalsBeyondRecordBudgetLogNothingAndStayUndecided` fail without the fix. `TestTransactionsEndWithoutRecordBudget` covers the exemptions.
