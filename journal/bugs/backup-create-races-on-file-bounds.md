# `backup create` had a data race on the bounds of its files

**Found by** a model tester, as one crash in 74 backups, and then with the race detector.

**Cause.** `writeRows` overwrote its whole description and then restored the start key, which the goroutine of the previous file reads as its end. An empty key would have made that file hold all later rows too.

**Fix.** It writes only the row count, size and checksum. That costs nothing.

**Test.** `TestWriteRowsKeepsStartKeyForConcurrentReader`, which failed before even without the race detector.
