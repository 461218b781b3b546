# A planned switch that timed out under load paid twice

Found by a model tester, on real processes.

## Symptom

With 5,000 one-shot payments per second and one latency spike at the seal of a switch, `Apply` added 200 for 100. That showed in 6 of 6 runs.

## Cause

The switch timed out, and the old leader was elected again. It dispatched its parked calls a second time, including those whose entries
were in the log. They exceeded the permit window, and `Manager.Refuse` shed them without looking for a record. The client took the refusal
of its only copy as proof that there were no effects, and `Run` reran the payment under a new ID.

## Fix

`answerFromRecord` is the first step of `Handle` and of `Refuse`, the only two ways into a `Manager`. A leader serves only after it has
applied all earlier terms, so a commit without a record there has no entry that could still be applied.

| Option | Verdict |
|---|---|
| Never shed a call that is dispatched again | Not built. It covers one trigger, and admits the calls without a record too |
| Let the client ask for the status after a refusal | Not built. It leaves released clients exposed, and logs an entry per refusal |

## Cost

Shedding a statement or commit includes one lookup in the filter of outcomes. An admitted request makes the same lookups as before.

## Tests

`TestRecordPrecedesRefusal` in `internal/txn` failed before the fix. After it, the original case applied each of 80,000 payments as reported.

The simulator had missed the bug because its seeds have at most 8 workers. `TestReelectionSeeds` sends bursts of up to 120 payments from
up to 40 clients into switches that time out. With the fix undone, as a planted bug, seed 4 failed. With the fix, 8,000 seeds passed.
