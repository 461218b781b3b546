# A command with a stalled output ignored a signal

- **Found by:** reading, and then a test on real processes.
- **Symptom:** `feed read` and `scan` kept running after SIGTERM while nothing read their pipe, and kept renewing their snapshot. A second signal ended them without a release.
- **Cause:** the signal only cancels a context, and the command was blocked in `write`.
- **Fix:** the commands' standard output and error give up a write that has blocked for half a second after the signal. The first fix omitted the latter, so with `2>&1` the final message blocked, as a model tester found.
- **Cost:** a copy and a goroutine for each write. `scan` now buffers 64 KiB instead of 4.
- **Test:** `TestCommandsEndAtOneSignalWhileOutputIsStalled` and `TestScanEndsAtOneSignalWhileStandardErrorIsStalledToo`.

`TestFeedReadersAndReplicaCheckContinueBesideSilentNode` pauses the leader of all partitions under `feed read`, `feed kafka` and `check replicas`, and found nothing. The check spends about 19 s on each partition of a silent node before it names that node.
