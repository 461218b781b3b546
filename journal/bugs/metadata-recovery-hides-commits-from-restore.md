# After a recovery of the metadata partition, restores omitted later commits

**Found by** a model tester, on real processes.

**Symptom.** The status had a lag of 2 s and `stop` succeeded, but a restore ended a minute after the failure.

**Cause.** The record had returned to an earlier generation, whose feed was intact. A restore starts from the highest generation at the destination, which nobody continued.

**Fix.** Both [checks](../archive-destination-is-truth.md) end a generation below the destination's highest, and the next one gets a higher ID whatever the clocks. A count of recoveries in the record was rejected, since it misses a rollback of volumes.

**Cost.** One base copy, during which nothing new can be restored.

**Test.** The metadata rollback of `TestArchiveRestoresOnlyRecordedInstantsUnderFaults` in `e2e`.
