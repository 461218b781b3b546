# A recovery preferred an older replica without writes

- **Found by:** a model tester, as a regression of the fix for [removed replicas](recover-deletes-rows-of-removed-replica.md).
- **Symptom:** With two removed replicas of the metadata partition, every `partition recover --accept-loss` failed with "node 2 has a newer log than node 1" (2 of 3 runs). A member's disk from before the first write was also preferred to a removed replica with rows.
- **Cause:** `selectRemovedSource` took a missing clock for divergence, but a replica without writes has none either.
- **Fix:** A missing clock excludes the newer log only if that log's descriptor is older.
- **Test:** `TestRemovedReplicaIsPreferredToMemberWithoutWrites` fails without the fix. The reproduction passed 4 of 4 runs.
