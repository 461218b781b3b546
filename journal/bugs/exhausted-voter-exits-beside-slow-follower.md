# An exhausted voter exited while another follower was slow

- **Found by:** a model tester, in 2 of 2 runs, as a regression of [the fix for deletes on small disks](deletes-exhaust-small-disks.md).
- **Symptom:** One voter's disk was exhausted, and another voter was over 4 MiB behind on a slow link. Puts were admitted until the first exited without space, and then all commits timed out. None was lost.
- **Cause:** `mustSpareDisk` postponed the demotion for the slow voter, but `GetDiskShortage` still counted that one toward the majority with space.
- **Fix:** A voter that delays such a demotion does not count.
- **Cost:** Writes get `ErrDiskFull` until it has caught up, which took about 4 s in the reproduction.
- **Test:** `TestPutsAreRefusedWhileDemotionAwaitsSlowVoter` fails without the fix.
