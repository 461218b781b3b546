# A Java transaction committed long after its timeout

- **Found by:** a model tester.
- **Symptom:** with a timeout of 10 s and no fault, a commit after 15 s aborted, and one after 22 or 30 s succeeded.
- **Cause:** a leader discards an aborted context 10 s after its timeout, and then answers as after a failover. The Java client replayed the statements under a new ID, with a new timeout.
- **Fix:** a gateway reports a lost context as a timeout once that has passed since the ID's start time. This protects released Java clients. The wall clock only withholds a replay here, and decides no outcome. The Java client also keeps the deadline of its first statement, on its monotonic clock, and sends no statement or commit of a replay after it. A released one still gets a new timeout from a failover within the first.
- **The Go client** has always checked its own deadline before each exchange.
- **Cost:** a caller that waits between `Begin` and its first statement loses the cause `failover` that much earlier.
- **Tests:** `TestDetachedCallReportsFailoverOnlyIfThatEndedIt`, and `replayAfterTimeoutAborts` and `replayKeepsOriginalTimeout` in Java, fail without the fix. `TestTokenOfBeginDoesNotRestartTransactionWithLostStatements` had expected the failover's cause after a timeout.
