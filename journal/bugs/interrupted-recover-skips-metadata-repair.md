# An interrupted recovery left the metadata partition unrepaired

**Found by** a model tester, on real processes.

**Symptom.** `partition recover --accept-loss` was interrupted after its last resumption, and a second run had nothing to do. The resumed metadata partition lacked a member and three partition IDs, so a decommission and a split failed.

**Cause.** `repairMetadata` ran only if the metadata partition was in the plan. A partition that serves is in no plan.

**Fix.** Every confirmed run repairs a metadata partition that has ever been resumed, which its generation shows. The repair is idempotent. Leaving it to the controller was considered, but would give the membership a second source in healthy clusters too.

**Cost.** Two metadata commits per run, in such a cluster only. The run fails at that step if the metadata partition is unavailable.

**Test.** `TestRepeatedRecoveryRepairsMetadata` in the simulator.
