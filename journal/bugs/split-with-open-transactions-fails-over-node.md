# A split with many open transactions failed over its node

**Found by** a model tester, on real processes.

**Symptom.** A split with 5,000 idle transactions of 400 read locks stalled the leader's node. The transactions of all its 50 partitions aborted.

**Cause.** The handoff was exported in one turn, and imported in one turn by each half.

**Fix.** A split copies through the queue of the switches, and a leader without a standby imports in bulk steps. That alone ended the aborts, but paused the partition for 2.4 s. The leader's node therefore builds both halves during the copy.

With 240 MB of writes, all three nodes still stalled, because applying the split stored the whole handoff for the child and read it back. Above 8 MiB, the child gets it in memory only. Storing it ahead of the split was rejected, since a crash or a refused split would leave keys that no replica owns.

**Cost.** Until the split, the node holds the contexts twice. It omits that if the loop would exceed half of its memory, and the pause is longer then. A replica that restarts between such a split and the child's first election lacks the handoff, so its victory would be an ordinary failover.

**Tests.** `TestSplitCopiesOpenTransactionsInSteps` and `TestSplitWithLargeHandoffStallsNoNode` in the simulator.
