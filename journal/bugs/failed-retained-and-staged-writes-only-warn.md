# Failed writes of the retained log and of snapshots only caused a warning

Found by a model tester, on real processes.

## Symptom

With `EIO` on `wal/retained` or `state/staging`, no node exited. The receiver discarded about 25 snapshots in 15 s, and was
listed as catching up. No data was lost.

## Cause

The retained log treated every error as a lack of space, and the receiver of a snapshot treated it as a malformed chunk.

## Fix

Both end the node, like any other failed write. A lack of space still only costs the file or the transfer, as does a lack of
descriptors for the retained log.

## Cost

None.

## Tests

`TestFailedWriteOfRetainedLogIsFatalUnlessTheDiskIsFull` and `TestFailedWriteOfAnIngestionIsFatal` fail without the fix.

The first version also exited if `wal/retained` was deleted under a running node, which the release survives, and which is no fault
of the disk. `TestLaggingNodeCatchesUpAfterLogTruncation` then failed now and then. `TestDeletedRetainedDirectoryIsNotFatal` covers it.
