# The Kafka sink ignored its timeout while the brokers were down

Found by a model tester, on real processes.

**Symptom.** With over 50,000 changes between two cursors, the process neither exited nor printed anything.

**Cause.** `Produce` blocks on a full buffer, and only the commit had a timeout.

**Fix.** A timer cancels the records' context if one `Produce` blocks for `--timeout`.

**Test.** `TestTimeoutEndsWaitForFullBuffer` in `kafkasink`.
