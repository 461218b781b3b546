# Snapshots that awaited an unavailable partition delayed those of a healthy range

**Partly fixed.** Found by a model tester who tried the fix of [concurrent cuts](concurrent-cuts-stall-payments.md).

## Symptom

While 50 wide snapshots of distinct ranges waited for a partition without a majority, each scan of 20 healthy partitions took 10 s.

## Cause

Each repetition of an unanswered survey kept the event loop's turn for wide cuts until its timeout of 200 ms.

## Fix

An unanswered survey is repeated without the turn, and queues for it once all partitions have answered.

## Remaining

The first survey of each range still takes the turn, so the reproduction's first scan took 8.2 s, and its second 0.02 s. Surveys
that never take the turn were not tried: their messages could delay the holds of other cuts.

## Tests

`TestUnansweredSurveyIsRepeatedWithoutTheTurn` fails without the fix.
