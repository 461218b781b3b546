# After a divergence, the loss report listed a discarded commit as surviving

**Found by** a model tester, on real processes.

**Symptom.** Two old disks served, and the intact node returned. `partition recover --accept-loss` kept one log, and listed a payment of the other as `committed` under "SURVIVING RECORDS", although its rows were gone.

**Cause.** The report merged the records of all replicas. That is right only if each is a prefix of the resumed log.

**Fix.** The report reads the surviving records first. A commit that only a discarded replica has is `discarded`, or `unknown` if the resumed replica may have purged it. A discarded replica's prepared records are ignored, since a participant that has kept its part lists the transaction itself.

The same reading found an omission. If the discarded log has split the partition, the resumed log loses the upper range, and with it half of a commit on that one partition. The report now lists all retained commits of such a partition.

**Cost.** That list has mostly complete transactions.

**Tests.** `TestReportOfDivergenceDistinguishesDiscardedCommits` and `TestReportOfDivergenceListsCommitThatLosesSplitOffRows` fail without the fix.
