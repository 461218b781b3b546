# A restarted node whose disk was not full did not catch up

Found by a model tester who tried the fix of [oversized snapshots](oversized-snapshot-fills-disk-in-a-loop.md).

## Symptom

A node with 130 MiB free beyond its reserve needed a snapshot of a partition of 150 MiB that it already held. The copy never fitted.

## Cause

Staging stopped above the reserve, without credit for the rows that the snapshot replaces.

## Fix

An ingestion may use as much of the reserve as its spans hold, up to half of it. The limit is one on the free space, so
concurrent ingestions together leave the second half too. A new replica gets no credit.

## Cost

The disk counts as full until the old rows are compacted away. The estimate of their size ignores compression, so the disk may
stay full. A replacement that still does not fit makes it full briefly on each attempt.

## Tests

`TestIngestionUsesTheReserveForReplacedRows` fails without the fix.
