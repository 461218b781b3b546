# A power loss after a start on a copied directory destroyed the node

- **Found by:** a model tester, in a recorded history with old disks and a power loss. Its script failed in 6 of 6 runs, and in 3 of 3 with the release.
- **Symptom:** An operator copied a data directory and started the node, which acknowledged commits. After a power loss within the kernel's writeback delay, it exited at every start with `identity.json is damaged`. If a majority had been copied, no commit was readable.
- **Cause:** The start built on files that existed only in the page cache.
- **Fix:** `datadir.Open` syncs every file and directory, and the parent.
- **Rejected by reasoning:** One `syncfs` would be shorter, but a start would then wait for the dirty pages of every other program on that file system.
- **Regression:** A model tester found that a directory under a squashfs or erofs parent no longer started, since those have no sync. Such errors are now ignored (`TestOpenAcceptsParentWithoutSync`).
- **Cost:** One sync per file and start.
- **Test:** `TestPowerLossOfAllNodesOnCopiedDirectories` fails without the fix. The reproduction passes in 3 of 3 runs.
