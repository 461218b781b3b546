# A split gave a transaction a token that was refused

**Found by** a model tester.

**Symptom.** A transaction on 1,024 partitions got a token with 1,025, which `Commit` and `Rollback` refused as malformed.

**Cause.** `splitParticipant` did not check the limit.

**Fix.** It aborts the transaction with a retryable conflict.

**Cost.** None.

**Test.** `TestSplitBeyondParticipantLimitAbortsRetryably` in the simulator.
