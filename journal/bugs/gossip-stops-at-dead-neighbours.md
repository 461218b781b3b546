# Routes did not spread past dead neighbours

**Found by** `TestRecoverySeeds`, in 6 of 10,000 seeds. It was not shown on real processes.

**Symptom.** With four of six nodes lost, the two others exchanged no message. One had an empty disk and never learnt of its partitions, so `partition recover` waited for its replicas in vain.

**Cause.** A node gossips with the nodes of its partitions, and with two fixed neighbours in the ring of IDs. All of those can be dead.

**Fix.** A dead successor in the ring adds the next one.

**Cost.** One more pinged peer for the predecessor of each dead node. A node lists its peers again after each change of its view.

**Test.** `TestDirectorySpreadsPastDeadNeighbours` in the simulator.
