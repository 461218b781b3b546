# A transaction that expired while idle commits

Open. No fix was attempted, for lack of time.

- **Found by:** a model tester.
- **Symptom:** A client pauses for 14 s. Its transaction leaves `txn list`, and then commits. The rebuild validates its reads, and no wrong answer was seen.
- **Cause, by reading:** `sweepContexts` aborts the context, and the next sweep discards it. The client treats the missing context as a failover, and rebuilds it.
- **Fix to try:** answer with a timeout if the missing context's epoch is from the current leader, which needs no memory per transaction.
- **Test:** `e2e/knownissues/testdata/idle-expired-transaction-commits`, expected to fail.
