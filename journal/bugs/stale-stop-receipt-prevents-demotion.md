# An outdated stop receipt kept a crashed node a voter

Found by a model tester, on real processes.

## Symptom

A node stopped with a receipt, ran again without reaching the metadata partition, and crashed. It was never demoted, and a later restart of a peer waited for it.

## Cause

A recovery refused the receipt for the node's higher count of recoveries. The leader compared only the generation.

## Fix

The leader compares the count too.

## Test

`TestCrashedVoterIsDemotedDespiteOutdatedReceipt` fails without the fix.
