# `backup abandon` denied the fences that it had lifted

**Found by** a model tester, in the output of another reproduction.

**Symptom.** After a loss of the restore's record, `backup status` said that a restore had fenced partitions. `backup abandon` then printed "No restore has fenced this cluster".

**Cause.** Both commands had found the same fences. The abandon lifted them, and printed the final state, whose record is empty.

**Fix.** It now says that it has lifted them and deleted nothing. That costs nothing.

**Test.** `TestAbandonReportsFencesOfUnknownRestore` in `e2e`.
