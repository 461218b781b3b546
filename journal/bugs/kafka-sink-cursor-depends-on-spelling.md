# The Kafka sink repeated a feed if its range was spelled differently

Found by a model tester, on real processes.

**Symptom.** A sink that was restarted with the feed's own bounds as `--start` and `--end` found no cursor, and delivered every change again. So did any other change of the bounds.

**Cause.** The cursor's key, which is also the transactional ID, came from the flags.

**Fix.** A starting sink reads the cursors of all ranges of its feed and topic. It continues under the ID of the latest one whose effective range equals its own, which also fences a released sink with that spelling. Without one, it refuses a range that overlaps another cursor's. It then fences every overlapping sink that has started without a cursor so far, and reads again.

**First attempt.** A new sink dropped the feed's own bounds from its ID, and only cursors counted. A model tester showed that the release then repeated the feed with the same command line, and that two overlapping sinks both passed the check during an initial scan. `TestNewSinkHasIDOfRelease` and `TestOnlyOneOfTwoNewOverlappingSinksCommits` show those.

**Cost.** A start with another spelling than the cursor's reads the cursor topic twice.

**Test.** `TestEqualRangesShareOneCursor`, `TestSinkTakesOverFromReleaseWithExplicitBounds` and `TestRangeThatOverlapsAnotherCursorIsRefused` in `kafkasink`.
