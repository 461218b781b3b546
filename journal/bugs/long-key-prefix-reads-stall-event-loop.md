# Conditions on keys with a long common prefix stalled each leader in turn

**Found by** a model tester.

**Symptom.** A commit with 889 conditions on keys that share 4,000 bytes caused about ten elections, and had no outcome after 30 s.

**Cause.** Such keys give a table a top-level index of megabytes, which each read decompressed again. The meter charged only the value.

**Fix and cost.** A slow read is [charged by its duration](conditions-beside-large-blob-values-cause-failovers.md).

**Test.** `TestSlowReadsEndStepOfConditions`.
