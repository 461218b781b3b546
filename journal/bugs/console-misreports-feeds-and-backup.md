# The console said "no reader" for a slow one, and dropped the backup's age

- **Found by:** a model tester.
- **Cause:** the nodes know only the reads of the last 5 to 10 s, and a slow reader works through its buffer for longer. A failed poll of the metadata partition replaced the last result.
- **Fix:** the card says "not read in the last 5 s". A failed poll keeps the last backup, whose age is then shown as an upper bound.
- **Still open:** such a reader's lag is unknown, since nodes store no cursors. A page that is opened during the outage has no earlier poll.
- **Test:** `TestConsoleShowsLastBackupAndLagOfEachFeed`.
