# A starved node spent its drain on requests

**Found by** a model tester, on real processes.

**Symptom.** With 60,000 active transactions and a quarter of a core, a drain and its slowest commit took 21 s to over 30 s. Beside seven busy loops the slowest commit took 1.7 to 7.2 s.

**Cause.** The statements alone need more than the node has. The copy got eight chunks per round trip through that queue, and each moved partition added the appends of its new leader.

**Fix.** The copies of such a node preempt its requests, and are cheaper. See [drain-preemption.md](../drain-preemption.md), which also lists what failed.

**Still open.** The slowest commit takes 1.8 to 2.1 s on a quarter of a core, and 0.4 to 1.4 s beside the loops, instead of 1 s. `TestKnownIssueStarvedDrainDelaysCommits` shows it.

**Cost.** While the copies preempt, all partitions of the loop are nearly paused, the node's followers lag, and its heap may grow to three times the live one.

**Tests.** `TestCopiesOfStarvedNodePreemptRequests`, and in the simulator `TestStarvedNodeShedsItsLeadersWithinTimeOfHealthyDrain` and `TestStarvedDrainKeepsTransactionsIfTargetIsCutOff`.
