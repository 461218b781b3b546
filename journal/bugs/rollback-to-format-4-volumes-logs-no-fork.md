# A rollback to volumes from before the activation logged no fork

**Found by** a model tester, on real processes, in three of three runs.

**Symptom.** Format version 5 is active. One partition's voters return to snapshots from before the upgrade, and start before the other nodes. The archive takes no new base copy, and a restore has a lost row.

**Cause.** Those nodes have also lost the activation. Their leader takes its start for an ordinary one of version 4, and accepts the recovery counts.

**Fix.** Until it hears from another node, that leader has the disks and messages of an ordinary restart during an upgrade. It now stays unsettled. A read of the archive shows that the rest of the cluster is reachable, so its pages stand still for 1.5 s from the first such read on its event loop. If the activation arrives by then, however long after the election, it logs a checkpoint at the clock of its election, and then a fork. A surviving leader logs the same first checkpoint, so its fork no longer starts after its own late entries in a feed without one. No message or entry has changed.

| Option | Why not |
|---|---|
| Stay unsettled until the activation, without a timeout | Every upgrade would log forks that are hours or generations old, and the check would replace the feed |
| Replace each feed that was created before the activation | It closes every case, but each upgrade would take a base copy and have a period that cannot be restored |
| Compare the time of the activation with that of the election | It depends on clocks, and pages would pass until the activation arrives |
| Wait for the directories of a quorum of the metadata partition | A node exchanges directories only with its neighbours |

**Cost.** Before version 5, an archive lags by up to 2 s more, once after each start of a node. An upgrade may cause one history check of a few seconds of changes.

**Still open.** The fix narrows the bug. Version 4 cannot log the clock of the election, so a change of leader before the fork loses it (`TestKnownIssueRollbackToFormat4DisksHasLateForkAfterLeaderChange`). A node that the archive reaches but that gets no directory for 1.5 s settles as before (`TestKnownIssueRollbackToFormat4DisksHasNoForkIfActivationArrivesLate`).

**Tests.** `TestRollbackToFormat4DisksHasFork`, `TestPagesWaitForFormatVersionAfterRestart` and `TestForkBeforeFirstCheckpointPrecedesEntriesOfSurvivor` failed before the fix. `TestPagesWaitForFormatVersionOncePerLoop` and `TestForkDoesNotPrecedeFeedThatFollowsRestart` guard against lag and false rollbacks. The tester's script passes.
