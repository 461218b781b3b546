# `partition recover` could end the archive without a word

**Found by** a model tester, on real processes.

**Symptom.** The only surviving node had been down during `backup archive start`. After the accepted loss, the cluster had no archive, and so no lag that could raise an alert.

**Cause.** The start is a commit of the metadata partition, and was among the lost ones.

**Fix.** No surviving disk knows the destination, so the cluster cannot continue by itself, wherever the record were copied. The report of every recovery that may lose metadata, and the manual, now tell the operator to repeat the start with its flags. That costs nothing.

**Test.** `TestReportAsksToRestartArchiveAfterLossOfMetadata`.

**Why no fix is possible.** Take two runs in which node 1 is down from the same instant, and the other two then lose their disks. In one an archive starts meanwhile, and in the other none does. Node 1 has the same disk in both, so the recovered cluster behaves alike in both. Only a `start` that waits for every node would differ, and that could not begin an archive beside one dead node, when it is needed most.

In a larger cluster, other nodes could keep the settings of their tasks on disk. But a node that has missed a `stop`, or a change of the destination or key, has the same disk as one whose cluster has lost the start. Resuming from it could send all rows to a destination that the operator has given up.

So the archive cannot continue, and the cluster cannot even know that it had one. A warning after every loss of metadata would need a command that dismisses it in clusters without an archive.

**The alert.** Prometheus does outlast the recovery. The coordinator exports the ID of its latest generation, which a stop keeps and a lost start lowers. `HandoffDBArchiveIsLost` fires after a minute with a lower ID and no running archive, where `HandoffDBBackupIsOld` took an hour to two days. It stays silent if the cluster returns to an earlier archive that was still running, which then continues at its own destination.

`TestGenerationMetricOutlastsStopButNotLossOfStart` shows the series on real nodes, and `TestAlertsFireAndResolve` the rule. `TestKnownIssueRecoveryLosesStartOfArchive` in `e2e` expects the ended archive.
