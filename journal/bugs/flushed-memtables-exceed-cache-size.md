# Flushed memtables stayed resident beyond the cache size

Found by a model tester, on real processes.

## Symptom

A follower with `--cache-size 512MiB` and 1.4 GiB of open transactions reported up to 1,293 MiB of caches.

## Cause

A memtable lies outside the heap, and is released by a cleanup after a garbage collection. The collector does not see that
memory, and with a large heap it runs rarely.

## Fix

The engine starts a collection whenever one full memtable of memory has been flushed since the last release. Reference counts
were rejected: each point read would write to a shared counter, and one missed reference would read reused memory as rows.

## Cost

Up to one additional garbage collection per full memtable. It matters with a large heap and a small cache size.

## Tests

`TestFlushedMemtablesAreReleasedAlthoughTheHeapDoesNotGrow` fails without the fix.
