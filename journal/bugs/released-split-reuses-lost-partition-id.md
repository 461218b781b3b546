# A released command reused a lost partition ID

**Found by** a model tester.

**Symptom.** After a recovery, a split by the command of format version 2 gave its child the ID of a lost partition. That reported an acknowledged payment as `aborted`.

**Cause.** Only this build's `allocatePartitionID` derived the block of IDs that follows a resumption.

**Fix.** `repairMetadata` stores the start of the block. If a recovery is interrupted between the resumption of the metadata partition and that step, the gap stays open until it is repeated.

**Rejected.** Leaders could refuse IDs below the block, but a released command could then never split a cluster that a released command has recovered.

**Cost.** One request per recovery.

**Test.** `TestRecoveryStoresBlockOfPartitionIDs` in the simulator.
