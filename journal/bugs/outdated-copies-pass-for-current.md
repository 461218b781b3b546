# Outdated copies passed for current disks

Found by reading the code. The first two were reproduced on three real processes.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| Outdated copies start and are blocked. They are then moved to other volumes, and the move is confirmed | Old rows, without a report | A confirmation cleared the marks of any copy | Each copy gets a random ID, which its marks record. Another copy turns them into ordinary marks |
| Copies of the paused nodes are restored 3 s later by `rsync -a --delete --inplace` | Old rows, without a report | `origin.json` kept its inode between starts | The node replaces it in each second with writes, under a lock that `node confirm-copy` shares |
| A power loss on Btrfs, before the transaction that created `origin.json` commits | Every node would count as a copy | Kernels without the patch "btrfs: populate otime when logging an inode item" do not log the birth time, and some log a generation of 0 | The identity on Btrfs is the inode number |

The third follows from the kernel's source, and was not reproduced: the tested kernel has that patch.

The first fix has a price. A current copy that was started unconfirmed, was blocked, and was then copied again needs `--accept-loss`.

Restarting the originals after a confirmed move also serves old rows. Nothing has changed those disks, so that is in the fault model.

Tests: `TestConfirmationDoesNotCoverOutdatedSource`, `TestCopiesOfRunningNodesRestoredInPlaceDoNotServe`,
`TestConcurrentUpdateKeepsConfirmation` and `TestBtrfsIdentityOmitsAttributesThatLogReplayChanges`.
