# A delayed statement locked its key again after a read-only commit

Found by a model tester, on real processes.

**Symptom.** The first copy of a read arrived after two switches and the commit. A put of its key waited for 9.8 s.

**Cause.** The commit leaves no record, so the leader opened a new context. The client fenced resent first statements only after an abort.

**Fix.** It sends the same fenced `Release` after a read-only commit. Logging such commits instead was rejected, because any redirect would then add a replication round and permit an unknown outcome.

**Cost.** One log entry, in the background, for a read-only transaction whose first statement was resent.

**Test.** `TestReadOnlyCommitFencesResentFirstStatement` in `client`.
