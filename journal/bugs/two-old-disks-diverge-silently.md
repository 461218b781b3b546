# Two old disks diverged from the third replica silently

Found by a model tester, as the remainder of [an old disk from an outage](old-disk-from-outage-skips-current-voter.md).

## Symptom

The disks of nodes 2 and 3 were copied while node 1 was a learner. Node 1 returned, and a commit followed. The two copies then served
without it, even while node 1 was running. Node 1 rejoined with other rows, and nothing was reported.

## Cause

Two unmarked voters asked no learner. Raft then took equal terms and indexes for equal entries, but the copies had elected the same terms again.

## Fix

- If all voters are recovering, and the partition has a learner or a marked voter, they ask the learners and wait a second for answers
  and gossip. They wait up to 5 s for a healthy learner.
- The first leader after a restart logs a *history point* with a random nonce, and the state keeps the last eight. Raft messages and probes have their sender's
  applied position and last point. States of one log never conflict, so there is no false alarm.
- A leader also stops if the directory has a newer descriptor than its log, and a quorum still confirms its term. That needs neither the absent replica nor format version 3.
- A replica that finds a conflict keeps its state, leaves Raft, records that durably, and stops the others with its probes. Both logs may hold
  acknowledged commits, so only `partition recover --accept-loss` ends it. Its report then has no lower bound in time.

| Option | Why it was rejected, by reasoning |
|---|---|
| Compare recovery counts and held indexes at the return | The copies reach the same values again |
| Compare descriptors only | A split or a move lets the copies reach the same generation |
| Always wait for the learner | Two voters could not restart during an outage of the third node |

## Cost

Probes, campaigns after a failure, and the messages of learners are 10 to 25 bytes longer. Versions that
also lengthened the messages between voters failed the simulator's overload tests. A restart of all voters logs one more entry per partition, and takes
a second longer beside a learner or a marked voter. A state grows by up to about 170 bytes.

## Evidence that the first fix did not use

| Case | Fix | Cost | Test that fails without it |
|---|---|---|---|
| More than eight restarts of all voters before the return | A second list keeps every point that was logged beside a learner, and a history also has the last of those | About 20 bytes of state per restart of all voters beside a learner, for good. A history is then 11 bytes longer | `TestDivergenceIsReportedAfterManyRestartsOfCopies` |
| The copies have replaced the absent replica, which deleted itself on the gossip | An excluded replica without a leader keeps its state until a member with state has answered its probe | One round trip. The replica stays while no such member is reachable | `TestDivergenceIsReportedByReplicaThatCopiesHaveReplaced` |
| A range that the copies had split off kept serving | See [splits of diverged logs](diverged-splits-block-recover.md) | | `TestRecoveryResolvesSplitsOfDivergedLogs` |

## What remains

[File identity](../file-identity.md) has since limited both cases to rollbacks that keep the inodes.

- Until a node with evidence returns, the copies serve. Their disks are those of two voters that restart during an outage, so no rule can tell.
- If the third replica has applied nothing since the copies, no disk knows that a later entry committed. Its unapplied entries look like those of a deposed leader.

## Tests

`TestTwoOldDisksAskRunningLearner` and `TestReturningReplicaReportsDivergence` fail without the fix. `model/old_disks.pml` has the query of a running learner, the wait for gossip and the history points,
and also the rules of [a copy from before the upgrade](old-disk-from-before-upgrade-is-not-marked.md) and [from an outage](old-disk-from-outage-skips-current-voter.md), each with a planted bug.
