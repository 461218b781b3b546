# A full disk panicked a node at the end of a blob file

Found by a model tester, on real processes.

## Symptom

If free space fell below 8 MiB during the last 256 KiB of a blob file, the node ended with a nil dereference inside Pebble.

## Cause

The engine refuses such a write with `ENOSPC`, so that Pebble repeats the job. In version 2.1.7, any error from the last write,
the sync or the close of a blob file makes Pebble close a file that it has already set to nil. The write buffer of the engine
deferred the refusal to that sync.

## Fix

Pebble gets no error from those calls. The check of the free space lies above the buffer, and skips a write that ends with the
magic number of a blob file. Below the buffer, a write that gets a real `ENOSPC` releases the reserve file and is repeated, and
any other error ends the node with the name of the file.

Only moving the check would have left the last 4 KiB and all real errors. A patched copy of Pebble was rejected, since `go
install` refuses a module with a replacement.

## Cost

While a disk has 0 bytes and no reserve file, a waiting job keeps its partial output.

## Tests

`TestFlushSurvivesLowSpaceAtTheEndOfABlobFile` and `TestFlushSurvivesENOSPCAtEachWriteOfABlobFile` panic without the fix.
