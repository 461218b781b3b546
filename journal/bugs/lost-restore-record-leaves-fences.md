# No command lifted the fences of a lost restore record

**Found by** a model tester, in the manual, which stated it as a limit.

**Symptom.** If the metadata partition lost the record during a restore, the cluster refused applications for ever. `backup abandon` found no restore, and `backup restore` was refused by the fences.

**Cause.** The commands consulted only the record, and a new run's generation could be below that of the fences.

**Fix.** Fences that the record does not explain give the state `unknown`. An abandon then lifts them and deletes nothing, since the rows may be those of applications. A restore continues if the unfenced partitions are empty, and all other rows are in its backup. Generations continue in a new block after each resumption of the metadata partition.

**Cost.** None in a cluster without a resumed partition, beyond three reads per command.

**Test.** `TestFencesAreLiftedAfterLossOfRestoreRecord` in `e2e`.
