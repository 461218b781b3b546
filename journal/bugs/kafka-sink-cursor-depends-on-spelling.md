# The Kafka sink repeated a feed if its range was spelled differently

Found by a model tester, on real processes.

**Symptom.** A sink that was restarted with the feed's own bounds as `--start` and `--end` found no cursor, and delivered every change again. So did any other change of the bounds.

**Cause.** The cursor's key, which is also the transactional ID, came from the flags.

**Fix.** A starting sink reads the cursors of all ranges of its feed and topic. It continues under the ID of the latest one whose effective range equals its own, which also fences a released sink with that spelling. Without one, it refuses a range that overlaps another cursor's, and otherwise uses an ID without the feed's own bounds.

**Cost.** A start with another spelling than the cursor's reads the cursor topic twice.

**Test.** `TestEqualRangesShareOneCursor`, `TestSinkTakesOverFromReleaseWithExplicitBounds` and `TestRangeThatOverlapsAnotherCursorIsRefused` in `kafkasink`.
