# A split with many open transactions failed over its node

**Found by** a model tester, on real processes.

**Symptom.** A split with 5,000 idle transactions of 400 read locks stalled the leader's node. The transactions of all its 50 partitions aborted.

**Cause.** The handoff was exported in one turn, and imported in one turn by each half.

**Fix.** A split copies through the queue of the switches, and a leader without a standby imports in bulk steps. That alone ended the aborts, but paused the partition for 2.4 s. The leader's node therefore builds both halves during the copy.

**Cost.** Until the split, the node holds the contexts twice. It omits that if the loop would exceed half of its memory, and the pause is longer then.

**Tests.** `TestSplitCopiesOpenTransactionsInSteps` in the simulator.
