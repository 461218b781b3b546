# The byte limit of a page of routes truncated a node's own lists

Found by a model tester who tried the fix of [long split keys](long-split-keys-make-connect-fail.md).

## Symptom

With 1,950 split keys of 4 KiB, a scan of all keys timed out, and a joined node never became ready.

## Cause

The limit of 15 MiB was in `Directory.ListRoutes`, which also serves cuts, clock surveys and the check for missing replicas.
These never saw the key space covered.

## Fix

Only `ListRoutePage`, which answers `GetRoutes`, applies the limit. It has no cost.

## Tests

`TestListOfRoutesWithLongKeysIsComplete` fails without the fix.
