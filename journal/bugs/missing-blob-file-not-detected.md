# A node started without a blob file

Found by a model tester, on real processes.

## Symptom

A node without one `state/*.blob` file started, voted and was listed as healthy. Once it led, a scan ended it with
`panic: unknown metadata type: <nil>`, which names no file.

## Cause

Pebble's check at the start covers only tables. It panics when it later fails to open a blob file.

## Fix

The [first phase of a start](missing-manifest-marker-erases-tables.md) compares the size of each table and blob file with the
manifest. It also reads each blob file's footer, since damage there leads to the same panic.

A damaged block of rows is still found only when it is read. The node then exits with the file's number. Checking all blocks
at the start was not built, since it would read the whole disk at every restart.

## Cost

One `stat` per file, and one small read per blob file, at each start.

## Tests

`TestOpenRefusesMissingOrTruncatedFile` and `TestDamagedFiles` fail without the fix.
