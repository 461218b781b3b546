# An exhausted voter exited while another follower was slow

- **Found by:** a model tester, in 2 of 2 runs, as a regression of [the fix for deletes on small disks](deletes-exhaust-small-disks.md).
- **Symptom:** One voter's disk was exhausted, and another voter was over 4 MiB behind on a slow link. Puts were admitted until the first exited without space, and then all commits timed out. None was lost.
- **Cause:** `mustSpareDisk` postponed the demotion for the slow voter, but `GetDiskShortage` still counted that one toward the majority with space.
- **Fix:** A voter that delays such a demotion does not count.
- **Cost:** Writes get `ErrDiskFull` until it has caught up, which took about 4 s in the reproduction.
- **Remainder:** Deletes were admitted meanwhile. A second model tester kept a voter on a 20 Mbit/s link behind with 175,000 of them per second, and puts were refused to the end of both runs, for 36 and 54 s. Before either change, all commits timed out for about 15 s, and then ran at the link's rate.
- **Second fix:** deletes wait while that catch-up is all that a majority with space lacks. They go on once the voter has acknowledged nothing for 2 s, since they may then be what ends the shortage. `TestDeletesWaitForSlowVoterThatPutsAwait` fails without it. It was not rerun on real processes.
- **Test:** `TestPutsAreRefusedWhileDemotionAwaitsSlowVoter` fails without the fix.
