# One large read paused its connection behind many small ones

- **Found by:** reading, and shown on a real node.
- **Symptom:** 1,000 small reads waited for the memory of their results. One read of 1 MiB then paused the connection, with its commits, until all but 32 of them were answered.
- **Cause:** the node estimated the waiting requests as their count times the size of the newest.
- **Fix:** it sums their sizes.
- **Cost:** a request with a large result is measured once more.
- **Test:** `TestLargeReadBehindSmallWaitingReadsDoesNotPauseConnection`. `TestNodeStopsReceivingLargeReadsWhoseResultsWait` still covers the bound.
