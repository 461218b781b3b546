# One wrong clock pruned the archive, hid its lag, or stopped it

**Found by** model testers, as three bugs on real processes.

**Symptoms.** With the clock of the metadata partition's leader 31 days ahead, `--keep 720h` deleted all but the last generation. An hour behind, the lag's metric was 0 during an outage. With 25 hours, every update of the progress was refused as expired.

**Cause.** The coordinator, the tasks and the node's own clients read the raw wall clock.

**Fix.** Every client inside a node now gets the clamped clock as its wall time, which also covers the placement controller and the gateway. The schedule and the retention use the lower of that clock and the archived timestamp. `status` asks the leader for the time. Abandoned uploads are aged by their directory's modification time.

**Cost.** One more request per status.

**Test.** The fast and the slow clock of `TestArchiveRestoresOnlyRecordedInstantsUnderFaults` in `e2e`.
