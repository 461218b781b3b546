# A diverged replica on the spare node blocked a recovery

- **Found by:** a model tester.
- **Symptom:** Old disks served, and reached a higher term than the target of an earlier move. Every `partition recover --accept-loss` then failed with "node 1 has a newer log than node 4" (6 of 6 runs).
- **Cause:** The plan took the node with the diverged, removed replica as the second voter, and the source refused to resume beside its log.
- **Fix:** `findSpareNode` skips such a node. Without another spare, the source resumes alone.
- **Test:** `TestRecoverySkipsSpareWithNewerDivergedLog` fails without the fix. The reproduction passed 2 of 2 runs.
