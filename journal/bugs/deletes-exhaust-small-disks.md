# Deletes exhaust the small disks of followers

Open.

- **Found by:** a model tester, with the fix of [the log's size](log-outgrows-small-disk.md).
- **Symptom:** 16 writers filled three disks of 200 MiB with rows of 1 KB, and then deleted absent keys of 4 KB. One or two nodes exited with `write-ahead log: append: no space left on device` (6 of 6 runs). Disks of 400 and 800 MiB withstood it (3 runs). Before that fix the load failed too (5 of 5), but its deletes timed out, and no node exited.
- **Later runs of another tester:** both followers exited with no free byte, and could not start until their disks were enlarged: 2 of 2 runs on 200 MiB, 3 of 4 on 400 MiB, and 1 of 1 on 800 MiB with 35 s of deletes. Before that fix, only the last case failed so, on one node. The release of format version 2 left one node so on 400 MiB. Keys of 40 bytes, and a disk of 4,400 MiB, passed (1 run each). The fix stays, because its bug needed only ordinary deletes.
- **Likely cause:** deletes wait only for the leader's checkpoint. A follower whose checkpoint is behind keeps appending.
- **Failed attempt:** a follower with an exhausted disk dropped entries while its checkpoint was behind, as a learner does. No node exited, but commits timed out (4 of 4). Its effect on reads, elections and larger disks was not tested, so it was left out.
- **Second failed attempt:** a follower's flush waits in `reclaimBeforeFlush`. Skipping that wait during a backlog still failed 1 of 2 runs.
- **Test:** `deletes-exhaust-small-disks` in `e2e/knownissues` is the expected failure.
