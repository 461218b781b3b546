# The retry of a finished base task copied again

**Found by** a model tester, by reading.

**Cause.** A task can report its complete copy in one poll and lose its node before the next. The retry dropped `IsComplete`, and continued at `NextKey`. For the last shard that key is empty, so it copied the whole key space into a second manifest.

**Fix.** A task whose copy is complete returns at once. That costs nothing.

**Test.** `TestRetryOfCompleteBaseTaskCopiesNothing`.
