# A transaction awaited a lost child of a split for ever

**Found by** a model tester.

**Symptom.** After an accepted loss, a payment stayed prepared on an intact partition, and its key stayed locked.

**Cause.** No node knew its home any more. Only a resumed partition took an unknown partition for lost.

**Fix.** Every confirmed recovery of a cluster with a resumed partition asks the leaders which unknown partitions they await. It confirms that those are absent, names them in `ResolveAbsent`, and waits until the transactions have ended. A partition without a leader at that time needs another run.

**Rejected.** A leader cannot decide by its directory: a stale one also covers the key space, and it would discard half of a committed payment.

**Cost.** One administrative request, which is not logged, and one more survey per recovery.

**Test.** `TestRecoveryEndsTransactionThatAwaitsAbsentPartition` in the simulator.
