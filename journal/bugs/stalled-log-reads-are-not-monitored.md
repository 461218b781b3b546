# Stalled reads of the retained log degraded no node

- **Found by:** reading. It was not reproduced on real processes.
- **Symptom:** if only the reads of the log's volume stall, a leader cannot send a returning voter its entries, and still counts as healthy.
- **Cause:** the monitor of reads wrapped only the engine's files. The retained log is the only part of `wal` that is read after the start.
- **Fix:** its reads count in the same monitor, so the node is degraded after half a second.
- **Cost:** two atomic additions per page.
- **Test:** `TestStalledReadOfRetainedLogIsFound` fails without the fix.
