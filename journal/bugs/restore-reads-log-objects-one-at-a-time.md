# A restore read an archive's log objects one at a time

**Found by** reading. A shard has 43,000 log objects per day, also when idle, so each pass over a day took 22 minutes at 30 ms per request.

**Fix.** A reader opens the next 16 objects, and receives their first 64 KB, while it replays the current one.

**Not changed.** The log is still read twice, as the pieces are. The first pass keeps the promise that damage is refused before the target changes. Keeping its result would hold every shard's sort on the nodes' disks at once, and bind each task to its node.

**Cost.** Up to 2 MB and 16 descriptors per task.

**Test.** `TestLogObjectsAreOpenedConcurrentlyAndReadInOrder` fails with "the downloads are sequential" if a reader opens one object at a time.
