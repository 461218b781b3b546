# No client could connect to a cluster with many long split keys

Found by a model tester, on real processes.

## Symptom

With 2,100 split keys of 4 KiB, every connect failed with `EOF`.

## Cause

A page of routes was limited only by their number. It exceeded the 16 MiB of a response, so the node closed the connection.

## Fix

A page also ends at 15 MiB. Clients of all releases ask for missing routes when they need them. The survey of the administrative
commands continues until the end of the key space, instead of taking a short page for the last. A smaller page was rejected,
since earlier commands do take it for the last.

## Cost

None.

## Tests

`TestPageOfRoutesWithLongKeysFitsInAResponse` fails without the fix.
