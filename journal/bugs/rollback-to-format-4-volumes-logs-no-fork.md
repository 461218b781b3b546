# Open: a rollback to volumes from before the activation logs no fork

**Found by** a model tester, on real processes, in three of three runs.

**Symptom.** Format version 5 is active. One partition's voters return to snapshots from before the upgrade, and start before the other nodes. The archive takes no new base copy, and a restore has a lost row.

**Cause.** Those nodes have also lost the activation. Their leader takes its start for an ordinary one of version 4, and accepts the recovery counts.

**Not fixed, and no fix was built.** Until it hears from another node, that leader has the disks and messages of an ordinary restart during an upgrade. It could log a fork at the activation, from the clock at its election. But every upgrade would then log such forks, hours or generations old, and the check would replace the feed. A change of leader before the activation would also lose that clock, since version 4 cannot log it. The manual asks for `stop` and `start` after such a rollback.

**Test.** None for this order of events. `TestKnownIssueArchiveMixesHistoriesBeforeFormatVersion5` shows a leader that lacks the activation.
