# The Kafka sink ignored its timeout while the brokers were down

Found by a model tester, on real processes.

**Symptom.** With over 50,000 changes between two cursors, the process neither exited nor printed anything.

**Cause.** `Produce` blocks on a full buffer, and only the commit had a timeout. With that fixed, the tester's script still hung: `ProduceSync` ignores its context once the request is sent, so a cursor that was in flight when the brokers stopped waited without end.

**Fix.** A timer cancels the records' context if one `Produce` blocks for `--timeout`. The cursor is awaited with `Flush`.

**Test.** `TestTimeoutEndsWaitForFullBuffer` and `TestTimeoutEndsWaitForSentCursor` in `kafkasink`.
