# A read-only commit that was resent after a planned switch aborted

Found by a model tester, on real processes.

**Symptom.** The answer to the commit was delayed while the leader switched. The client resent it, and got `ErrContextLost`.

**Cause.** Such a commit removes its context and logs nothing, so no leader could tell it from a lost context.

**Fix.** A leader remembers the epochs of its read-only commits for 5 s, and the seal of a handoff carries them. Keeping the whole contexts would take thirty times the memory.

**Cost.** 16 bytes of memory and 14 of a seal per commit, for the last 16,384 of a partition. A later resend, or a leader of an earlier release, still leads to a rebuild or a clean abort.

**Test.** `TestResentReadOnlyCommitSucceedsAcrossSwitches` in `internal/txn`.
