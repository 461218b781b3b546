# An abandoned commit stayed open on the metadata partition

Found by `TestRollbackSeeds`, in 1 of 10,000 seeds, once it included that partition.

**Symptom.** The partition listed an open transaction, without locks, until its timeout of 10 s.

**Cause.** An administrative call that gave up on its commit sent no release.

**Fix.** It sends a fenced `Release` in the background, as the client does.

**Cost.** One log entry per abandoned commit.

**Test.** `TestUnansweredMetadataCommitIsReleased` in `internal/admin`.
