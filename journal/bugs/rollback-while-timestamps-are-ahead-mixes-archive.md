# A rollback mixed an archive's histories while timestamps were ahead

**Found by** reading [the clock gaps](partial-rollback-mixes-archive-histories.md), and then shown on six real processes.

**Symptom.** The clocks jump by an hour and return, and one partition's volumes are rolled back. A restore has a row that the cluster lost. The same could follow if [a surviving leader](deposed-survivor-hides-rollback-from-archive.md) committed its late entries and failed before its gap.

**Cause.** Timestamps decided all three questions: whether a leader logs a gap, where it starts, and which readers get it. While they are ahead, both histories count up from the same value.

**Fix.** A *fork* replaces the gap, and answers each question by identity.

| Question | Gap | Fork |
|---|---|---|
| Has a replica restarted? | The partition's clock precedes the restart | Its recovery count exceeds the one in the log |
| Who learns of it? | Readers below its end | All, until the archive marks its random ID as checked. That mark is a log entry, so it is rolled back too |
| Where does it start? | At the clock, corrected by `LeaderClock` and `CommittedClock` | At the latest checkpoint. Each poll of the archive logs the timestamp that was *applied* at its proposal, which a leader without a quorum cannot advance |
| How many are stored? | 32, then merged | One. A second keeps the start of an unchecked first |
| Is a piece of a base copy suspect? | Its timestamp is in a gap | Its partition's fork has changed before the log reached it |

A serving leader no longer trusts the failure detector here. After a peer's restart, its pages stand still until a quorum without the restarted replicas has a new entry, or for 1.5 s, after which it logs a fork. All log tasks now end before the check, and a reader also ends at an ID that differs from its first page's. Before, a task could upload lost commits after the check had listed the digests. If a partition's clock is below an archived timestamp that is ahead of the wall time, the check refuses at once instead of waiting for it.

| Option | Why not |
|---|---|
| The archive stores each partition's term and index, and the partition refuses a foreign one | A shard that lags has a valid position in both histories, and would complete another shard's lost payment with nothing. It needs a signal at each possible fork anyway. Terms also repeat, and each object would carry 128 positions |
| A running checksum of the changes | A hash on the payment path, and the same missing signal |
| The archive stores the checked IDs | The partition could never drop a start, which is the bounded list again |

**Cost.** A busy partition logs one more small entry per poll of the archive, which is once a second. An idle one logs as many as before. A check after a restart reads one or two more objects' worth of changes, and logs one entry in each partition. A piece costs two entries and a listing. Other feeds no longer log anything for rollbacks.

**Not covered.** Before format version 5 [no fix is possible](partial-rollback-mixes-archive-histories.md). By reading, two cases remain: an upload that began before the rollback and completes after the check although its task was canceled, and a survivor's late entries before the feed's first checkpoint, in the first second of an archive or of version 5. The second is [closed](rollback-to-format-4-volumes-logs-no-fork.md) unless the survivor also fails before its fork (`TestKnownIssueForkBeforeFirstCheckpointFollowsEntriesOfFailedSurvivor`); its successor cannot tell the late entries from others. The first was not attempted and has no test: a destination has no way to fence a write that it has already received, so objects would need the fork in their names, which is a change of the stored format. Both are known issues.

**Tests.** Both variants of `TestArchiveHasOneHistoryAfterRollbackWhileTimestampsAreAhead` in `e2e` restored the lost row before the fix. `TestRollbackHasForkWhileTimestampsAreAhead` was the known issue's test. `TestForkSeeds` has four planted bugs. `TestForkOfNextLeaderPrecedesEntriesOfSurvivor`, `TestPagesAndCheckpointsWaitForQuorumAfterRestart` and `TestBaseCopyRepeatsPieceThatPrecedesFork` cover the other rules.
