# A damaged block of a blob file panicked its rewrite

Found by a model tester, on real processes.

## Symptom

One bit in the index of a blob file was flipped, and most of its values were overwritten. The node ended with `panic: unknown
metadata type: <nil>`, which names no file.

## Cause

A rewrite in Pebble 2.1.7, the newest version, reports corruption without the metadata that the report needs. The panic is on a
goroutine of Pebble, and precedes every listener.

## Fix

Before a rewrite, the engine reads all blocks of its input, and exits with the name of a damaged file. Logging the name before
each rewrite would have left the panic.

## Cost

A rewrite reads its whole input once more, in the background. Damage in a block of only deleted values ends the node too.

## Tests

`TestRewriteOfDamagedBlobFileNamesIt` panics without the fix.
