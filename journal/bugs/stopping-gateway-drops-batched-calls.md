# A stopping gateway left batched calls unanswered

- **Found by:** a model tester.
- **Symptom:** after SIGTERM, while one call of a Java client waited for a lock, all its other calls to that gateway took over a second.
- **Cause:** the stream stopped reading at the first new call, and stayed open for the running one.
- **Fix:** it keeps reading, and answers each new call with `UNAVAILABLE`. That helps released clients too.
- **Cost:** none.
- **Test:** `TestStoppingGatewayRefusesBatchedCallsBesideRunningOne` hangs without the fix.
