# A crash while a replica moved back lost the commits of its split children

Found by a model tester, on real processes.

## Symptom

On one node, without a flush of the engine: a partition splits, moves away and starts to move back, and the node is
killed. It lost the child's whole log. With that on three voters, the child needed `--accept-loss` and had 0 of 20
acknowledged rows. If the disks had a saved intact range, it served 0 of 20 rows by itself.

## Cause

The split and the removal were only in the memtable. The new, empty replica logged a commit index of 0 under the same
partition ID. After the crash the engine had the parent from before the split, and replay took that last commit index,
so it did not reach the split. `keepEmptyLogs` then took the child's log, which had no state, for that of a removed replica.

## Fix

- A replica is created only once the removal of the previous one is durable (`removal.go`).
- Replay keeps the commit index of a replica with state across the records of an empty one. A directory that an earlier
  release left in this state therefore opens whole. A rolling upgrade can produce one, since a clean stop does not flush.
- Committed entries whose partition has neither state nor a tombstone, or which lie beyond both the state and the
  log, cause a warning and a mark. The term and vote are kept.
- An empty replica's mark outlasts a restart. It was computed anew, so an intact range could drop it.

| Option | Verdict |
|---|---|
| Flush at every removal | Not built. A decommission would flush once per partition, and few replicas move back |
| Only the change to replay | Not tried alone. The restored replica would carry the empty one's mark, and a downgrade would lose the child again |
| Refuse to start instead of marking | Not built. A directory on which an earlier release has already dropped the child must still start |

## Cost

A move back to a node that has not restarted since the removal waits for one flush of that node's engine. No format changes.

## Tests

All are in `internal/harness/sim/move_back_test.go`, and failed before the fix: `TestReplicaMovesBackOnlyAfterItsRemovalIsDurable`,
`TestSplitIsReplayedDespiteRecordOfLaterReplica`, `TestCommittedEntriesWithoutStateMarkReplica`,
`TestEngineOlderThanLogMarksReplica` and `TestMoveBackSeeds`.

The simulator had missed the bug because the other two replicas repair the loss of one. After every crash it now loads
the replicas from a copy of the disk, and requires each to hold what it had synced or acknowledged. Without the fix,
10 of about the first 85 seeds of `TestMoveBackSeeds` fail that check. With it, that test, `TestSeeds`, `TestMistakeSeeds`,
`TestCloneSeeds` and `TestPlacementSeeds` passed at `-sim.seed-count 3000`, and never logged the new warning.
