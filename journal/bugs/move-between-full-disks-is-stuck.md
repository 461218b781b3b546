# A move between two full disks was stuck

- **Found by:** reading the planner, and then reproduced in the simulator.
- **Symptom:** the source was a learner or a lagging voter that needed a snapshot, and both it and the destination had full disks. The partition kept two usable replicas, although another node had space.
- **Cause:** a partition has one move at a time. The leader dropped a source only if it was dead or had used up its reserve, and the planner reversed a move only to a source that could catch up.
- **Fix:** the leader also drops a source that is a learner on a full disk, unless it can still become the third voter. If the source is a lagging voter, the planner reverses the move, so that the destination is that learner. The remaining one is then replaced as usual.
- **Safety:** only a learner is removed, which counts in no quorum. A dead one could already be removed at any time.
- **Cost:** such a learner is gone even if its disk gets space a moment later.
- **Test:** both cases of `TestMoveBetweenFullDisksIsReplaced` fail without the fix.
