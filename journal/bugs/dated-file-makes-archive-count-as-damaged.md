# A file with a date as its name made an archive count as damaged

**Found by** a model tester, on real processes.

**Cause.** A restore took each name that begins with a number for a generation. Only the deletion required all 19 digits.

**Fix.** Both use `ListGenerationIDs`. That costs nothing.

**Test.** `TestDatedFileIsNoGeneration`.
