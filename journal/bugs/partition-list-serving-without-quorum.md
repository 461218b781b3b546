# A partition was listed as serving while nothing could commit

**Found by** a model tester.

**Symptom.** One follower was dead and the other had restarted. `partition list` showed `serving`, and `diagnose` no outage.

**Cause.** The leader counted a follower whose node answered pings, although its replica waited in recovery.

**Fix.** `describeCommitBlocker` counts a follower as absent from its recovery probe until its next answer.

**Cost.** None.

**Test.** `TestPartitionIsUnavailableWhileFollowerWaitsForDeadVoter` in the simulator.
