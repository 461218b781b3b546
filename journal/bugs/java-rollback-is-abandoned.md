# The Java client abandons a rollback after a second

- **Found by:** a model tester, on real processes.
- **Symptom:** after a rollback during 1.2 s of connection resets, the next payment on its key waited 8.8 s, the rest of the transaction timeout. A snapshot's `close` had the same flaw.
- **Cause:** both had a deadline of 1 s, and ignored their failure.
- **Fix:** `Releaser` repeats both in the background, without blocking the sender thread, until an answer or the timeout of the transaction or snapshot.
- **Cost:** during an outage, up to 4,096 requests are repeated every 250 ms or more. Further ones are dropped as before.
- **Tests:** `StalledCallTest.rollbackIsRepeatedAfterItsCallHasReturned` and `snapshotCloseIsRepeatedAfterItsCallHasReturned`.
