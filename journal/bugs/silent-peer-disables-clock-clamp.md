# A pause of the only peer turned off the clock clamp

Found by a model tester, on real processes.

**Symptom.** Two restarted nodes, one an hour ahead, followed the lower clock. While the other paused for 3 s, a waiting commit was dated an hour ahead, and so were all later ones.

**Cause.** Without a third clock the median stays unknown, and `UpdateMedian` stored that 0 as the reference once the peer's sample had expired. By reading, a new process whose pings all take over 700 ms had no reference either.

**Fix.** The reference stays until a sample replaces it, unless the cluster has one node. A late echo bounds the peer's clock from above, and lowers the reference of a node without a median.

**Test.** `TestClampOutlastsOnlyPeer` and `TestLateEchoClampsNewProcess` in `cluster/wallclock`.
