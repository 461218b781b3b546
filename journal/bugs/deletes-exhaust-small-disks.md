# Deletes exhaust the small disks of followers

Open.

- **Found by:** a model tester, with the fix of [the log's size](log-outgrows-small-disk.md).
- **Symptom:** 16 writers filled three disks of 200 MiB with rows of 1 KB, and then deleted absent keys of 4 KB. One or two nodes exited with `write-ahead log: append: no space left on device` (6 of 6 runs). Disks of 400 and 800 MiB withstood it (3 runs). Before that fix the load failed too (5 of 5), but its deletes timed out, and no node exited.
- **Likely cause:** deletes wait only for the leader's checkpoint. A follower whose checkpoint is behind keeps appending.
- **Failed attempt:** a follower with an exhausted disk dropped entries while its checkpoint was behind, as a learner does. No node exited, but commits timed out (4 of 4). Its effect on reads, elections and larger disks was not tested, so it was left out.
- **Test:** `deletes-exhaust-small-disks` in `e2e/knownissues` is the expected failure.
