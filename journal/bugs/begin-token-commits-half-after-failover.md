# The token of `Begin` committed without the executed statements

Found by a model tester, on real processes.

**Symptom.** After an acknowledged `Execute` with the debit and a failover of the home, a `Commit` of the credit with the token of `Begin` got `OK`. The simulator showed the same without a failover, once the context had timed out and been discarded, and with an `Execute` in place of the `Commit`.

**Cause.** Only the context in the leader's memory showed that a statement had run. Without it, the request was that of a one-shot transaction.

**Fix.** The home logs a marker before it executes a detached transaction's first statement, and aborts a request that finds the marker but no context. The marker is the refusal of a derived ID, so it needs no new format, and protects the clients of earlier releases.

Two other designs were rejected. A flag in `Begin` that declares the transaction interactive protects no existing caller. The leader's term in the token aborts one-shot transactions in a failover, and misses the timeout.

**Cost.** The first `Execute` waits for one replication round, before it locks anything on the home, and the home stores one more outcome. A first `Execute` that is resent across a failover aborts if its marker was logged. Every transaction's first request to its home makes one more lookup in the outcome filter. `BenchmarkPaymentLatency` on an overloaded machine gave 3.7 to 4.3 ms per gateway payment before and 4.8 to 6.9 ms after, but the Go client's also went from 1.7 to 2.4 ms to 2.8 to 3.0 ms with the load and other changes.

**Test.** `TestTokenOfBeginDoesNotRestartTransactionWithLostStatements` in `internal/harness/sim`. `internal/txn/statement_marker_test.go` covers a resend and a planned switch while the marker is pending.
