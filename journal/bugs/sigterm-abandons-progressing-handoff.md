# SIGTERM abandoned a handoff that made progress

**Found by** a model tester, on real processes.

**Symptom.** A node exited after 10 s while four copies ran at the rate of the link, and 60,000 idle transactions aborted.

**Cause.** Only a lower leader count was progress.

**Fix.** Each proposed chunk is progress too. The window of a copy ties that to the acknowledgements of the target. Only the first three copies of a partition count, so a switch that always fails cannot keep the node running.

**Cost.** A stop takes as long as its handoffs. The service file allows 30 minutes.

**Tests.** `TestShutdownDrainWaitsForProgressingCopy` in the simulator. `TestShutdownDrainTimesOutIfEveryCopyFails` checks the bound.
