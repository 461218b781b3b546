# Concurrent large commits never completed

- **Found by:** a model tester, on real processes, as a regression of the [commits in steps](large-commit-stalls-event-loop.md).
- **Symptom:** Twelve clients each applied 65,000 `Add`s on one partition and one on another, on disjoint keys. None committed in 40 s.
- **Cause:** The commits of a loop took their steps in turn, so each lasted as long as all together. The other participant settled it after 2 s, and it was rerun at once.
- **Fix:** Each step goes to the oldest transaction, and a rerun keeps its age.
- **Also:** A resent commit discarded the progress, since its header has other timeouts. With a deadline of 120 ms it had no answer after 8 s. The comparison now ignores them.
- **Tests:** `TestOldestLargeCommitGetsAllStepsOfItsLoop` and `TestResentLargeCommitWithOtherTimeoutKeepsItsProgress` fail without the fixes. In the reproduction, all twelve committed in 17.8 s, after 42 settled attempts.
