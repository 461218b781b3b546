# The error for a damaged object named no restorable timestamp

**Found by** a model tester, on real processes.

**Cause.** Only the plan computed one, from the listing. Damage to a piece or a manifest shows later.

**Fix.** After such damage the command plans again below the damaged base copy, and adds that timestamp. It has not read those earlier objects. That costs one more listing after the failure.

**Test.** `TestDamageErrorNamesTimestampOfPreviousBaseCopy` in `e2e`.
