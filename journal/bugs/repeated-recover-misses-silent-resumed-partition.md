# A repeated recovery that reached no resumed replica let half a payment commit

- **Found by:** a model tester, on real processes, in 3 of 3 runs.
- **Symptom:** `partition recover --accept-loss` resumed one partition during a network cut, and was interrupted. That partition's nodes were down during the repetition, which resumed a second partition and reported that all commits were kept. A `Commit` that held a lost vote then returned `nil` with one half applied, and no report had its ID.
- **Cause:** Only a plan with a loss required all nodes to answer. The repetition had none, so it never learned the loss time that only the silent nodes had.
- **Fix:** The command refuses any plan while all replicas of a user partition are silent, and none is named in `--lost-nodes`.
- **Cost:** A recovery without a loss waits until one node of every other partition answers.
- **Test:** `TestRecoveryIsRefusedWhileAllReplicasOfAnotherPartitionAreSilent` fails without the fix. The reproduction passes in 3 of 3 runs.
