# A snapshot read that had waited for memory walked undo records on the event loop

- **Found by:** a reading of the code. No payment was seen to wait for it.
- **Symptom:** a large result that gets no memory is discarded, and read again on the loop. That read visits every undo record of a key from the time during which an earlier transaction stayed prepared, which for a hot account is 20,000 per second.
- **Cause:** a read could end only between keys, and its meter counted about 20 bytes per record.
- **Fix:** each record counts 128 bytes more. The repeated read gives up at two steps, keeps its grant, and runs in the background. A follower's read does the same.
- **Rejected:** always repeating in the background would let memory that all clients share wait behind a slow disk. Deciding by the cost of the first read misses the records that are written during the wait.
- **Cost:** such a read holds its memory while it waits for its turn.
- **Test:** `TestReadAfterWaitForMemoryWalksUndoRecordsOutsideLoop` fails without the fix.
