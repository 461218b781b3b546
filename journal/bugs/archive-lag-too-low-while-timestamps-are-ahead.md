# An archive's lag was too low while timestamps were ahead

**Found by** reading the manual, which had it as a limit, and measured on real processes.

**Symptom.** The clocks jumped by an hour and returned. Commits that were 4.0 s older than the reported lag could not be restored.

**Cause.** Each shard counted as complete at the wall time of its last poll. But a restore ends at the lowest timestamp of all shards, and an idle shard reaches a busy one's timestamp only through the coordinator, two objects later.

**Fix.** While any shard is over a second ahead, the coordinator reports the wall time of a round only once all shards have reached that round's highest timestamp. The same run then had no such commit.

**Cost.** The highest lag of that run was 6.4 s instead of 2.5 s. With right clocks nothing changes.

**Test.** `TestCompleteTimeWaitsForAllShardsWhileTimestampsAreAhead` failed without the fix.
