# A logged commit was dropped as late

Found by a model tester, on real processes.

## Symptom

A switch timed out while the application's process was paused. `Apply` returned a retryable error for a payment that had taken effect.

## Cause

The old leader was elected again, and dispatched its parked calls after their deadlines. `dropIfLate` shed them before it looked for a
record, on the assumption that nobody still waited. The resumed client read that refusal before it noticed the end of its context.

## Fix

`answerFromRecord` precedes `dropIfLate`, as it precedes [every other refusal](switch-timeout-sheds-logged-commit.md). The tester had
shown that a change of `Refuse` alone leaves this case. A late request costs one lookup in the filter of outcomes.

## Tests

The cases `late` of `TestRecordPrecedesRefusal` failed before the fix. The original case passes after it. `TestReelectionSeeds` draws
contexts that end long after their deadlines. With the fix undone, as a planted bug, its seed 13 failed.
