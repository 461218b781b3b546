# A snapshot that did not fit filled the disk again and again

Found by a model tester, on real processes.

## Symptom

A move to a node with too little space took its disk to 0 bytes, failed, and began again, 38 times in 45 s. The node alternated
between full and normal, and lost its leaders.

## Cause

Only the offer checked the disk. Staging ignored the free space, and nothing remembered the failure.

## Fix

Staging checks the free space after each MiB, and stops 16 MiB above the reserve, however many transfers run. The partition then
ignores offers for 5 s, which doubles up to 2 minutes.

A size in the offer was rejected. The estimate ignores compression and counts deleted rows, so it would refuse snapshots that
fit, and earlier builds send none.

## Cost

A snapshot cannot borrow the reserve, even if it replaces as much old data. A copy resumes up to 2 minutes after space has been
added.

## Tests

`TestIngestionStopsAboveTheReserve` and `TestSnapshotThatDoesNotFitIsRepeatedWithBackoff` fail without the fix.
