# Many small commits of deletes exhaust a full disk

- **Found by:** a model tester.
- **Symptom:** Another program left 2 MiB of a single node's 2,000 MiB. 128 callers each applied 600 deletes of 1,000-byte keys. In 2 of 3 runs, free space stayed at 7 to 12 MiB, also after a restart. With 8 callers, or 200 keys per call, space returned.
- **Likely cause:** Records of up to 256 KiB do not count as spills, and nothing bounds their sum before the engine reports a backlog.
- **Attempt, left out:** On an exhausted disk, a checkpoint ran every 8 MiB, and deletes waited while their partition had over 1 MiB of unapplied entries. Space returned in 4 of 4 runs with 128 or 256 callers, but also in both runs without the change, so they show no fix. Free space still fell to 7 to 10 MiB, and 12 to 59% fewer rows were deleted in the same time.
- **Fix:** the log of a full disk [follows its free space](deletes-exhaust-small-disks.md#the-node-that-stayed-full).
