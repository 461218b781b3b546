# A leader that started its own next term under load paid twice

Found by a model tester, on real processes.

## Symptom

A follower restarted on an empty disk while 6,000 transactions committed. In each of 5 runs, 13 to 15 calls of `Apply` added 200 for 100.

## Cause

The empty follower made the leader start its own next term. It then shed logged commits as it did after
[a switch that timed out](switch-timeout-sheds-logged-commit.md), whose entry has the fix, its alternatives and its cost.

## Tests

`TestRecordPrecedesRefusal` in `internal/txn` failed before the fix. After it, the original case applied each of 6,220 payments as reported.
