# New transactions waited for over 3 s while a starved node handed off large contexts

**Found by** a model tester, in the [preemption of a drain](../drain-preemption.md). A first repair had bounded the wait only for partitions whose copy had not begun.

**Cause.** A partition parked its first requests for the whole of its copy. Several copies run at once, the oldest first, so with 450 MB on a quarter of a core each lasts for seconds.

**Fix.** A partition with an incomplete copy parks them only in the first second of the preemption. In the simulator the slowest new transaction took 1.2 s instead of 3.3, and the drain took 8.2 s either way.
It was not measured on real processes.

**Test.** `TestLongHandoffOfStarvedNodeDelaysNoNewTransactionForLong`.
