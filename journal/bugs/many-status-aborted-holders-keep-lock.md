# Many transactions that status queries had aborted kept a lock for 11 s

Found by a model tester who tried the fix of [locks outside the home](status-abort-keeps-locks-outside-home.md).

## Symptom

A `Put` behind 1,000 idle holders, which their home had aborted, waited 11 s instead of about 2 s.

## Cause

A waiter queried the homes of at most 16 holders per 100 ms, whatever the answers.

## Fix

An answer that ends a holder starts the query for the next one, so the limit applies only to live holders. The `Put` waits 1.2 s.

## Cost

None: an ended holder is still queried once. Each query takes a round trip, so a distant home lengthens the wait.

## Tests

`TestOnlyLiveHoldersCountTowardCoordinatorQueryLimit` fails without the fix.
