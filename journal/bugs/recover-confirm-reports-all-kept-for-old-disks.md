# A recovery reported no loss for two disks from before a move

- **Found by:** a model tester.
- **Symptom:** Two members restarted from disks that preceded a move, and its target was lost. `partition recover --confirm` reported "all kept". A read returned an old row, and the partition then stopped (4 of 4 runs).
- **Cause:** The plan inferred a loss only from marks. Neither disk had one, although every node knew a descriptor that no log had.
- **Fix:** `LacksCommittedDescriptor` counts as a loss, in the plan and in the node's check of its premise.
- **Test:** `TestRecoveryReportsLossOfMajorityFromBeforeMove` fails without the fix. In the reproduction, `--confirm` refuses and reports the loss (3 of 3 runs).
