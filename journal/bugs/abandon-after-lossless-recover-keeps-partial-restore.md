# An abandon kept a partial restore after a recovery without a loss

**Found by** a model tester.

**Symptom.** The state changed from `writing` to `unknown`, so `backup abandon` admitted applications to 12 to 30 of 400 rows.

**Cause.** `compareWithFences` distrusted every record from before a resumption of the metadata partition.

**Fix.** A recovery that loses no metadata stores the number of its resumption in the record, if that was current before. An interruption before that step leaves the state `unknown`, which deletes no rows.

**Rejected.** A higher generation would supersede a restore that is waiting for the end of the outage.

**Cost.** One field in the record, which earlier builds preserve and ignore.

**Test.** `TestLosslessRecoveryKeepsRestoreState` in the simulator.
