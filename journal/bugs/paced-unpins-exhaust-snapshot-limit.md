# Paced unpins exhausted the limit of open snapshots

- **Found by:** a model tester, as a regression of the pacing of unpins.
- **Symptom:** With 20 to 60 ms between nodes, 64 sequential scanners reached the limit of 1,024 open snapshots after about 15 s. Half of the scans failed, and so did a backup.
- **Cause:** a loop completed 32 unpins per replication round, each copy counted, and pins are not paced.
- **Fix:** the queue holds partitions, and starts all waiting unpins of one together.
- **Test:** `TestWaitingUnpinsOfPartitionShareOneRound` fails without the fix.
