# A deposed leader's last entry hid a rollback from the archive

Found by a model tester, on real processes, in 7 of 28 attempts.

**Symptom.** Two volumes were rolled back beside a paused leader. The archive took no new base copy, and a restore had 222 to 360 rows that the cluster lacked.

**Cause.** The leader proposed an entry after the lost period, and then restarted or stepped down. It won the next election and applied that entry, so its gap began after the lost commits. [The earlier fix](surviving-replica-hides-rollback-from-archive.md) covered only a leader that was still serving when the others returned.

**Fix.** A new leader's gap begins at the clock of the last entry that it knew to be committed at its election.

**What remains,** by reading: that leader commits the entry, tells a follower so, and fails before its gap reaches any.

**Test.** `TestGapPrecedesEntriesThatSurvivorProposedWithoutQuorum` failed before the fix.

The tester's script could not confirm it. Since [evidence is shared between a node's replicas](old-disk-serves-partition-without-evidence.md), all four of its runs ended in a reported loss before the check.
