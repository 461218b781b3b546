# Waiting commits counted 10 MB of shared rows as 4 GiB

Found by a model tester who tried the fix of [cold Adds](cold-adds-commit-stalls-event-loop.md).

## Symptom

While 500 small commits that added to the same 100 large rows waited for a lock, their event loop refused the writes of other partitions.

## Cause

Each context counted the rows that it had loaded, although the partition holds each row once.

## Fix

The leader counts its partition's retained rows once. That costs one addition per change of a context.

## Tests

`TestRowsOfWaitingAddsCountOnce` fails without the fix.
