# An abandoned restore kept splitting the cluster

**Found by** a model tester.

**Symptom.** After `backup abandon`, the restore split the cluster into all 2,000 partitions of its backup.

**Cause.** It sent ordinary splits.

**Fix.** The request carries the run's generation. The leader proposes the split only while that owns its fence. After a refusal, the command reads the record. A leader of an earlier build ignores the field.

**Cost.** One field of a request, which is not logged.

**Test.** `TestAbandonedRestoreStopsSplitting` in `e2e`.
