# A power loss after a start on a copied directory destroyed the node

- **Found by:** a model tester, in a recorded history with old disks and a power loss. Its script failed in 6 of 6 runs, and in 3 of 3 with the release.
- **Symptom:** An operator copied a data directory and started the node, which acknowledged commits. After a power loss within the kernel's writeback delay, it exited at every start with `identity.json is damaged`. If a majority had been copied, no commit was readable.
- **Cause:** The start built on files that existed only in the page cache.
- **Fix:** `datadir.Open` syncs every file and directory, and the parent.
- **Rejected by reasoning:** One `syncfs` would be shorter, but a start would then wait for the dirty pages of every other program on that file system.
- **Regression:** A model tester found that a directory under a squashfs or erofs parent no longer started, since those have no sync. Such errors are now ignored (`TestOpenAcceptsParentWithoutSync`).
- **Gaps:** That tester also lost commits silently when a power loss reverted a new symbolic link to the copy's parent (6 of 6), and had a node refuse to start after single files were moved and linked. The start now also syncs the ancestors of its path, and linked files. `TestPowerLossOfAllNodesBehindNewSymbolicLinks` and `TestPowerLossOfAllNodesWithLinkToCopiedFile` fail without that. A third tester lost commits behind a new link within the target of another link, and released the directory's lock with an alias of its file. The start now follows each link, and compares inodes (`TestPowerLossOfAllNodesBehindNestedSymbolicLinks`, `TestLinksToLockFileDoNotReleaseLock`). A fourth lost commits behind a target with `link/..`, which had been cleaned lexically (`TestPowerLossOfAllNodesBehindParentOfSymbolicLink`), and blocked starts with link loops and dangling links. The start now cleans no target, and skips links that do not resolve. A fifth found that a `--data-dir` with `link/..` had the wrong directory synced, since the node joins all its files to the cleaned path (`TestOpenSyncsFilesUnderCleanedPath`).
- **Cost:** One sync per file and start. With 10,000 extra files, a start took 1.0 to 2.9 s instead of under 0.1 s. A link to a file on a failed disk prevents the start, even if the node does not need that file.
- **Test:** `TestPowerLossOfAllNodesOnCopiedDirectories` fails without the fix. The reproduction passes in 3 of 3 runs.
