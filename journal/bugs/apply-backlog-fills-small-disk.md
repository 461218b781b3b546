# A postponed apply filled a small disk, and the node could not restart

Found by a model tester, on real processes.

**Symptom.** A node with a disk of 220 MiB caught up beside a second crash. Its log took the whole disk, and it exited and failed to start.

**Cause.** The backlog's bound of 128 MB ignored the disk, and each checkpoint logged the backlog again before it truncated the previous copy. The bound was also divided by the number of loops twice.

**Fix.** The backlogs of a node stay within one checkpoint interval, which follows the disk's size, and do not grow on a full disk. The second division is gone.

**Test.** `TestApplyBacklogFitsInCheckpointInterval` fails without the fix. The full disk and the division have no test of their own.
