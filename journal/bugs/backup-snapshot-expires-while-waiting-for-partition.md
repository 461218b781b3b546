# A backup's snapshot expired during an outage

**Found by** a model tester.

**Symptom.** After an outage of 370 seconds, `backup create` failed with `snapshot has expired`.

**Cause.** A renewal waited for every partition, so the healthy ones got no second one.

**Fix.** The client renews the snapshot from before its first pin, waits 3 seconds for each partition, and continues after a failure. By that timeout and 128 parallel calls, a round outlasts the pins only with over 10,000 unavailable partitions.

**Cost.** None.

**Test.** `TestRenewedSnapshotOutlastsOutageOfOnePartition` in the simulator.
