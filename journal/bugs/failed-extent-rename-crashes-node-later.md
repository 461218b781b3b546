# A failed rename of the extent file ended the node later

Found by a model tester, on real processes.

## Symptom

One rename of `wal/*.extent` failed with `ENOSPC`. The node continued, and exited at its next segment, on a healthy disk,
because the file that it tried to rename did not exist.

## Cause

`updateExtent` changed its copy of the extent before the rename, and kept the change after an error. The retry found nothing to
change.

## Fix

The copy changes only after the rename is durable. Only the rename is repeated, since preparing the segment again leaked its
descriptor. A truncation also repeats the rename, instead of ending the node, and deletes a segment that it cannot rename to a
spare.

A failed sync of the directory is not repeated, since a second one proves nothing. The node exits.

## Cost

None.

## Tests

`TestLogSurvivesENOSPCOnARename` fails without the fix.
