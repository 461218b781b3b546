# After a loss and a split, a restored cluster reported a transaction of the original as aborted

**Found by** a reading of the code. A test on real processes then showed it.

**Symptom.** A partition resumed from before its restore, and was split. The child answered `aborted` for an ID of the original that had started after the loss.

**Cause.** The resumed partition had lost its restore boundary. It still answered `expired`, since a partition with a loss does so for every ID without its tag. A split did not copy the loss.

**Fix.** The child inherits the time of the loss.

**Cost.** Such a child answers like its parent: `expired` instead of `aborted` for a released client's transaction that has left nothing there.

**Test.** `TestChildOfPartitionThatHasLostItsRestoreDoesNotContradictTheOriginal` fails without the fix.
