# A commit waited 200 ms for each key that another aborted transaction held

Found by a model tester who tried the fix of [many aborted holders](many-status-aborted-holders-keep-lock.md).

## Symptom

An `Apply` of 500 keys, each locked by a transaction that a status query had aborted, failed at its deadline of 30 s.

## Cause

The home of each key's holder was queried only at a later expiry of the waiter's timer.

## Fix

Once an answer has ended a holder and no listed one remains, the waiter's current blockers are queried at once. The `Apply` takes 1.8 s.

## Cost

One more listing of the blockers after each such answer.

## Tests

`TestHolderOfNextKeyIsQueriedAtOnce` fails without the fix.
