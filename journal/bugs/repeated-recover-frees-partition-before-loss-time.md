# A repeated recovery let a partition vote before it knew of the loss

- **Found by:** a model tester, on real processes, in 3 of 3 runs.
- **Symptom:** During a cut between the nodes, `partition recover --accept-loss` resumed one partition and was interrupted. Its repetition let a second partition serve, which had awaited a lost node. `Commit` then returned nil for half a payment that neither report listed.
- **Cause:** The command waited only for the loss times of its own resumptions. A resumption without a loss even preceded that wait.
- **Fix:** The command first resumes the partitions that get a loss time. It then waits until every node has those and the loss times of all surveyed descriptors, and only then lets the others serve.
- **Cost:** One request for each node and each partition that has ever had a loss. A resumption without a loss, also that of the metadata partition, waits for such a cut to end.
- **What remains, by the code:** A repetition that reaches no node with the resumed descriptor is [refused](repeated-recover-misses-silent-resumed-partition.md). A resumption that needs a new partition ID still follows the others, since the metadata partition allocates that ID. The `interrupted` span or the second read covers these commits.
- **Test:** `TestRecoveryLetsNoPartitionVoteBeforeItKnowsLossTime` fails without the fix. In the reproduction, both payments abort.
