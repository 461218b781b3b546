# Splits of diverged logs blocked `partition recover`

Found by a model tester who tried the fix of [two old disks](two-old-disks-diverge-silently.md).

**Symptom.** The original disks and their old copies each split a partition, and both allocated ID 3. `partition recover --accept-loss` then failed
with `node 2 has another descriptor of partition 2`. If both split one parent at different keys, the child kept a single voter. A child of only one log kept serving.

**Cause.** The directory, the replicas and the plan all assumed that an ID has one start, and a start one ID. Only the parent compared histories.

**Fix.**

- A child's first state has its parent's last history nonce, so children of diverged logs conflict even with equal IDs and ranges.
- A diverged replica stops the partitions that start in the range of its state. A replica also stops on a descriptor that shares only its ID or only its start.
- The plan ends each range at the next start of either log. For each start with a shared ID, or with several IDs, it creates a partition with a new ID,
  which takes over the rows of the best replica in one engine batch. Its `replaced_ids` make the nodes delete the other replicas and routes of that start.

| Option | Why it was rejected, by reasoning |
|---|---|
| One child keeps the ID, and the other range resumes from an ancestor | With two shared IDs, a range may exist only in the two losers |
| Allocate from a random block after a restart | Two logs can still split at one key, and IDs would jump after ordinary restarts |
| The higher resumption count owns a start | A lost child that returns can have a higher count than its replacement, which would then be deleted |

**Cost.** Neighbouring ranges may resume from different logs. A replaced partition loses its outcomes, so `txn status` answers `expired` for it.
A diverged replica that has merely missed a split also stops that child, which resumes from its own newest log.

**Test.** `TestRecoveryResolvesSplitsOfDivergedLogs` has nine combinations of splits, of which seven fail without the fix.
