# Open: during an upgrade, the archive waits for the only upgraded node

**Found by** a model tester, on real processes.

**Symptom.** The first upgraded node leads the metadata partition and cannot reach the destination. The archive stops, with a growing lag and an error, although the released nodes could write. No commit is lost unless the feed expires.

**Cause.** A coordinator starts no writer before the history check, which nodes of format version 4 cannot execute.

**Not fixed.** Skipping the check could mix two histories. Giving the leadership to a released node skips it too. The archive continues once any upgraded node reaches the destination.

**Test.** `TestKnownIssueArchiveWaitsForOnlyUpgradedNode` in `e2e` expects the stall.
