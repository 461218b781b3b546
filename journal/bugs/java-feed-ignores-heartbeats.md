# The Java feed reader ignores heartbeats

- **Found by:** reading, and shown with a scripted gateway.
- **Symptom:** while the partitions' clocks are ahead of the wall time, an idle feed repeats its cursor. The Java reader then failed with `UnavailableException` at its timeout, although it had caught up, and its consumer could not end the read.
- **Cause:** every repeated cursor counted as no progress. Only the first message of a stream is none, since a cut-off gateway sends it too.
- **Fix:** a later repetition restarts the timeout, and reaches the consumer, as in the Go client.
- **Cost:** none.
- **Tests:** `StalledCallTest.heartbeatOfIdleFeedReachesConsumer`. `firstCursorOfEachStreamIsNoProgress` covers the other direction.
