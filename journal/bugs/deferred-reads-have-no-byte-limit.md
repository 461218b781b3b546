# Reads that wait for their client's memory had no limit in bytes

- **Found by:** the [floods](../floods.md). Snapshot reads of 15 KiB took a node to 2,027 MiB in 14 s.
- **Cause:** a connection may have 8,192 reads that wait until it takes earlier results. Each keeps its request, of up to 4 MiB, whose reservation ends after a second. A full loop refuses new transactions, but not snapshot reads.
- **Fix:** the node stops reading a connection while its next read, times the number of waiting ones, exceeds 32 MiB.
- **Cost:** other requests behind such a read wait until the client has taken results.
- **Test:** `TestNodeStopsReceivingLargeReadsWhoseResultsWait`.
