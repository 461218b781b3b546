# A recovery erased a healthy partition

**Found by** a model tester, on real processes.

**Symptom.** A healthy partition was split while `partition recover --accept-loss` waited for two silent nodes. The command resumed the new half empty on a spare node, and its replicas took that snapshot.

**Cause.** The survey had the statuses from before the split, and the routes from after it. The plan took the absent replicas for wiped ones, and the spare node asked nobody. Likewise, a delayed request could resume a partition whose disks were back, and erase its new commits.

**Fix.** The source of a resumption asks the node of every replica that is not declared lost, and acts in the turn of the last answer. It refuses if one has restarted, or has a newer descriptor or log, if a lost node answers its pings, or if a majority is intact. The plan repeats its survey while an answering voter reports no replica. A second survey alone was rejected, since the request can be delayed after any check by the command.

**Cost.** One round trip between nodes per resumed partition, with two new peer messages. Only nodes that have granted the run's lock receive them.

**Tests.** `TestRecoveryKeepsPartitionThatIsSplitOffDuringSurvey` and `TestDelayedResumptionKeepsPartitionThatServesAgain` in the simulator.
