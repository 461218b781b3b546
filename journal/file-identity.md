# File identity as evidence of a copy

## Problem

Only a peer could show that a disk was old. Old copies of two disks served old rows while the third node was down, and copies of all
three lost commits without any report. See [two old disks](bugs/two-old-disks-diverge-silently.md).

## Decision

`wal/origin.json` holds its own inode generation and birth time. A mismatch marks all replicas of the node, so the existing rule
applies: one marked voter catches up, and two stop the partition. The log records that the copy is the mark's only cause, and
`node confirm-copy` clears exactly those marks. A peer's evidence turns such a mark into an ordinary one.

Format version 3 reads the mark and ignores its cause, so no activation is needed.

| Option | Verdict |
|---|---|
| Let one intact voter confirm two copies | Rejected. It knows their progress only up to its last contact, and the two may have committed afterwards |
| A server flag as the operator's word | Rejected. It would stay in a unit file, and confirm the next restore too |
| A request to the running cluster | Not built. It would save a restart, but could not precede the first start, so each move would begin with an outage |
| Device and inode numbers | Rejected. Device numbers change with a reboot, and ext4 reuses inode numbers at once. Btrfs does not, and has no other attribute that survives its log replay on every kernel |
| The change time | Rejected. A recursive `chown` changes it |
| The identity of a file that never changes | Rejected. `cp` onto the directory and `rsync` both keep that inode. Each start therefore replaces the file, and so does a node that writes, every second. Only touching it [missed in-place restores](bugs/outdated-copies-pass-for-current.md) |
| Any file system that reports an attribute | Rejected. Overlays and network file systems do not promise stable values, and a false mismatch on two nodes stops a partition |
| A missing file counts as a copy | Rejected. Every directory of an earlier release lacks it |

A replica without state gets an ordinary mark, and a copy forgets its intact ranges. If two nodes start unconfirmed while both
have missed a split, that child needs `--accept-loss` even after the confirmation.

## What leaves no evidence

A volume snapshot restores every bit that a process can read, inodes included. If no other replica has recorded later progress of
the node, the disks are exactly those of a cluster that lost power at the time of the snapshot. That cluster must restart
unattended, and a deterministic program cannot treat equal inputs differently. The same holds for the originals of moved
directories, and for any copy where no identity was recorded.

## Tests

- `model/recovery.pml` with `COPIES` has 2.3 million states and two planted bugs. With copies and wipes on more nodes it had 8.3 million, and passed too.
- `TestCopiedDiskSeeds` passed 500 seeds, and found each of its two planted bugs within five.
- `TestOutdatedCopiesOfAllDisksDoNotServe` and `TestNodesMoveToNewVolumes` run real processes.

One node on Linux 7.3, one run each. The power loss is an image of the loop device, taken about a second after the first start:

| File system | Power loss | Remount | `rsync -a --delete` from a copy of the running node |
|---|---|---|---|
| ext4, XFS, Btrfs | Serves | Serves | Stops, and names the command |
| overlayfs | | Serves | Serves the old row |
| tmpfs | | Serves after a restart | Serves the old row |

NFS, ZFS and macOS were not tried.

**Bug.** Once Btrfs recorded only the inode number, it shared no attribute with the other file systems. Outdated copies of all three nodes
then served an old row after a copy from ext4 to Btrfs, or the reverse. Two identities of which only one is from Btrfs now contradict each other.
