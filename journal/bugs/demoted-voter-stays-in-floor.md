# A partition stayed without a leader, although all its nodes ran

**Found by** seed 1090 of `TestFeedSeeds`.

**Symptom.** Both remaining voters restarted while the demotion of the third was pending. Neither ever campaigned.

**Cause.** The third voter had the longest log, which became the floor of both recoveries. They then learned that the demotion had
committed. The only replica that reached the floor was now a learner.

**Fix.** A node leaves the floor once the replica applies a newer descriptor than its recovery knew, in which that node is no voter. The end
of a recovery already had that rule for the descriptors that it knew. `model/membership.pml` checks it as ELECTABLE, beside DURABILITY.

**Wrong guesses.** That the learner was the former leader and still counted as healthy. And a first rule without the comparison of
generations, for which Spin found a loss: an old disk can return to a time at which a voter that has since been promoted was a learner.

**Test.** `TestAppliedDemotionRemovesVoterFromFloor`.
