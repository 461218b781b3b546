# Open: a restart just after a peer's failure blocks the partition

Found by a model tester, on real processes.

**Symptom.** Node 1 is killed, and node 2 restarts a second later. Nodes 2 and 3 run with intact disks, and serve only once node 1 is back or declared lost.

**Cause.** A recovery needs the answers of all voters, and node 1 becomes a learner only after 5 s.

**Why no safe fix exists.** Compare two histories, in which node 2 leads and node 3 hears nothing for a moment:

1. Node 1 fails, and node 2 restarts.
2. Node 2's disk is copied. Nodes 1 and 2 commit a payment. Node 1 fails, and node 2 restarts from the copy.

Nodes 2 and 3 have the same disks and have received the same messages. The second history has one old disk, with which data must be safe,
and only node 1 has the payment. Any rule that serves in the first history loses it in the second. Spin finds that loss in `model/old_disks.pml`
with `BUG_MAJORITY_ENDS_RECOVERY`, and `model/check.sh` requires it.

| Option | Why not |
|---|---|
| Inode numbers, or a counter outside the data directory | A snapshot of the volume or the machine restores them too |
| Serve if node 3 saw node 1 fail before node 2 did | Node 1 may only have been cut off from node 3 |
| Serve if node 3 is the leader | Nodes 1 and 2 may have elected another one after the copy |
| Demote sooner | It shortens the interval without closing it, and each short pause would leave a partition with two voters |

**Test.** The known issue `restart-after-peer-death-blocks-partition`.
