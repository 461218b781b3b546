# A crash could leave half of a resumption

Found by a model, by reading the code for other places where the log and the engine can disagree after a crash. It was shown in the
simulator, not on real processes.

## Symptom

The survivor of `partition recover` crashed before its flush. It restarted as an ordinary replica that had applied an uncommitted
entry. By reading, it would also have skipped any split or membership change among those entries, and would diverge from the other
disks if they came back.

## Cause

A resumption applies the whole log and then replaces the descriptor. Only the last step was one batch. A full write buffer or an
iterator commits earlier ones, and a crash keeps any prefix of the engine's batches.

## Fix

The resumption is first recorded in the engine, and its last batch deletes that record. A start that finds one completes the resumption
before it loads the replica. Earlier releases ignore the record, so it is dropped if the replica's term or log has advanced.

One batch for everything was not built, since applying an entry can read the writes of earlier ones through an iterator of the engine.

## Cost

One small write per resumption.

## Test

`TestCrashDuringResumptionLeavesAllOrNothing` restarts the survivor from each prefix of the batches, and fails without the fix.
