# A late or replayed first statement kept its locks after a rollback

Found by `TestRollbackSeeds`, once it included duplicated requests and the metadata partition.

**Symptom.** A transaction without idle expiry was open on a partition long after its rollback.

**Cause.** A client fences a first statement only if it may still be in transit. It cannot know of a replay by a proxy, and it skipped the fence after a refusal by another partition (seed 5204).

**Fix.** A connection admits each first statement once, as it does a commit. A transaction without idle expiry is also fenced after a refusal.

**Cost.** One log entry per unanswered partition of such a refused transaction. Others still rely on their expiry after 10 s, because fences would add to an overload.

**Test.** `TestRollbackSeeds`, `TestReplayFilterAdmitsFirstStatementOnce` in `internal/transport`, and `TestRefusedTransactionWithoutIdleExpiryFencesUnansweredStatement` in `client`.
