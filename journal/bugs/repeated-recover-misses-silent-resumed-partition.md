# A repeated recovery that reached no resumed replica let half a payment commit

- **Found by:** a model tester, on real processes, in 3 of 3 runs.
- **Symptom:** `partition recover --accept-loss` resumed one partition during a network cut, and was interrupted. That partition's nodes were down during the repetition, which resumed a second partition and reported that all commits were kept. A `Commit` that held a lost vote then returned `nil` with one half applied, and no report had its ID.
- **Cause:** Only a plan with a loss required all nodes to answer. The repetition had none, so it never learned the loss time that only the silent nodes had.
- **Fix:** The command refuses any plan while a user partition without a leader has a silent replica that `--lost-nodes` does not name.
- **First attempt:** It required only one replica to answer. A second model tester got the half payment again in 2 of 3 runs, with a replica that had missed the resumption.
- **Cost:** A recovery without a loss waits until every other partition has a leader, or all its nodes answer or are named. With two disjoint outages, the command that `node list` suggests for either is therefore refused. The error names the missing nodes, and the command succeeds with those (`TestKnownIssueSuggestedRecoveryIsRefusedDuringSecondOutage`).
- **Test:** `TestRecoveryIsRefusedWhileAllReplicasOfAnotherPartitionAreSilent` and `TestRecoveryIsRefusedWhileLeaderlessPartitionHasSilentReplica` fail without the fix. The reproduction passes in 3 of 3 runs.
