# A gateway call reports a failover that did not happen

- **Found by:** reading, as a lead. Random detached transactions in the simulator, without any fault, then showed it in 15 of 36 runs.
- **Symptom:** an `Execute` ended without an answer. Its resend, over 10 s later but within the transaction's timeout, got `ABORTED` with the cause `failover`. The Java client replays such a transaction. No effect was lost or repeated.
- **Cause:** the leader had aborted the statement for a conflict, and forgot the context 10 s after that answer, which nobody had received. A missing context counts as lost in a failover.
- **Fix:** a detached transaction's aborted context stays until its timeout, or until the gateway records or releases it, which normally follows at once. The same random transactions then reported no failover in 90 runs, with stale tokens, switches and splits too.
- **Cost:** an abandoned context keeps about 512 bytes for as long as an open one would.
- **Test:** `TestLateResendOfAbortedExecuteReportsNoFailover`.
