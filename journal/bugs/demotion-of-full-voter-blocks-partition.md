# The demotion of a full voter blocked its partition

- **Found by:** a model developer, on real processes, while testing [the fix for deletes](deletes-exhaust-small-disks.md).
- **Symptom:** three nodes ran, but all commits of a partition timed out, also after a restart (5 of 17 runs, on 200 to 800 MiB).
- **Cause:** one voter had fallen behind the log, and its copy did not fit. Its disk was not full, so it counted toward a majority with space, and the leader proposed to demote the other, exhausted follower. That entry commits only on both remaining voters.
- **Fix:** a voter that needs a snapshot does not count toward the majority with space, and an exhausted voter is not demoted while another is far behind. With only the first part, 1 of 8 runs still blocked. With both, none of 11 did, although a copy did not fit in 4.
- **Cost:** while one voter is full and another receives a snapshot, writes fail with `ErrDiskFull`.
- **Test:** `TestExhaustedVoterIsNotDemotedWhileAnotherNeedsSnapshot` fails without the fix.
