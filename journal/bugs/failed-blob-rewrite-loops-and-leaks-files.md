# A failed rewrite of a blob file was repeated silently

Found by a model tester, on real processes.

## Symptom

With `EIO` on new blob files, a node logged nothing, stayed up, and had 509 blob files instead of 13.

## Cause

Pebble reports the failure of a rewrite only to `BlobFileRewriteEnd`, to which the engine did not listen. It also forgets the
name of the output.

## Fix

That error is handled like one of a compaction: `ENOSPC` releases the reserve file, and any other ends the node. The engine
deletes the output of a rewrite that it has refused for lack of space.

## Cost

None.

## Tests

`TestFailedBlobRewriteIsFatal` and `TestBlobRewriteWithoutSpaceIsReportedAndLeavesNoFile` fail without the fix.
