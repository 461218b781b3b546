# A commit that had to flush waited for the whole copy

**Found by** a model tester, on real processes.

**Symptom.** `Commit` of a small transaction took 7.3 s in a drain.

**Cause.** Its flush is a statement. Large transactions had used the one budget of the switch, which was never refilled.

**Fix.** Small contexts have their own limit, and every export makes room; see [the seal](unbounded-seal-stalls-switch.md). A mark in the request was rejected: released clients would not send it, and it would exempt any number of bytes. The flush of a large transaction still waits its turn among large statements.

**Cost.** None beyond that fix.

**Tests.** `TestCommitWithFlushDoesNotWaitForCopy` in the simulator.
