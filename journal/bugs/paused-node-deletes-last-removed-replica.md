# A paused node deleted the last copy of a partition

- **Found by:** a model tester, as a gap in the fix for [removed replicas](recover-deletes-rows-of-removed-replica.md).
- **Symptom:** A replica was moved away from a paused node, and all three members lost their disks. The node continued, and deleted its replica. The partition then resumed empty (5 of 7 runs).
- **Cause:** A removed replica skipped the comparison with a member if its leader seemed healthy, which it still did just after the pause.
- **Fix:** `needsComparison` no longer consults the leader's health.
- **Cost:** A replica that has not applied its own removal is deleted a probe later.
- **Test:** `TestPausedNodeKeepsLastRemovedReplica` fails without the fix. The reproduction passed 4 of 4 runs.
