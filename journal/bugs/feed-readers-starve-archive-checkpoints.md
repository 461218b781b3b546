# Readers of other feeds suppressed the archive's checkpoints

**Found by** a model tester, on real processes, in three of three runs. It was a regression of [the forks](rollback-while-timestamps-are-ahead-mixes-archive.md), and in no release.

**Symptom.** Eight readers follow an ordinary feed, and the round trip between the nodes is 150 ms. One node restarts after a base copy. The archive reports a rollback and takes a new base copy, and several seconds cannot be restored.

**Cause.** A checkpoint shared its in-flight flag with the clock advances of all readers. The other readers nearly always had one in flight, so the archive's poll logged none. The next leader's fork started at a checkpoint from before the generation, which the history check takes for a rollback.

**Fix.** A checkpoint has its own flag. A leader without a quorum still proposes only one of each kind.

**Cost.** At most one more small entry per poll of the archive beside other readers.

**Tests.** `TestCheckpointIsLoggedDuringClockAdvanceOfOtherFeed` got a fork from the previous checkpoint before the fix. `TestLeaderWithoutQuorumProposesOneCheckpoint` guards the bound.
