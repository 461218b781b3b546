# An old disk asked a learner that had been replaced (partly open)

Found by a model tester who tried the fix of [an old disk from an outage](old-disk-from-outage-skips-current-voter.md).

**Symptom.** Node 2's disk was copied while node 1 was down, whose replica then moved to node 4. Later the copy started beside an empty
node 3 and node 1. The partition served without an acknowledged commit, and reported nothing, in 2 of 5 runs even while node 4 was running.

**Cause.** The recovery asked the members in the copy's descriptor, and ended before gossip brought the newer one. Nothing compared the logs afterwards.

**Fix.** Such a recovery waits a second for gossip. If node 4 returns later, the partition stops and reports the loss.
[Two old disks](two-old-disks-diverge-silently.md) has both rules and their cost.

**What remains.** While node 4, and every node that knows of the move, is down, the partition serves the old rows. Compare the history in which
nodes 2 and 3 stop at the moment of the copy, and node 3 loses its disk. The three running nodes hold the same in both, and that one has a single lost disk.
Node 1 has been down since before the copy, node 2 is the copy, and node 3 is empty. Node 4 joined later, so none of them even has its address.

**An attempt that failed.** One version stopped in both histories: `FindLostVoters` reported a loss whenever two voters were both recovering and one
was marked. `TestCloneSeeds` (seed 25), `TestGatewaySeeds` (31) and `TestRollbackSeeds` (13), which damage one disk at a time, then never
recovered. Putting one of two lost disks back no longer helped either (`TestTwoWipedDisksStopPartitionUntilOneIsBack`).

**Tests.** `TestOldDiskFromBeforeMoveIsReported` fails without the fix, with node 4 running and stopped. The known issue `old-disk-asks-replaced-learner` shows the rest.
