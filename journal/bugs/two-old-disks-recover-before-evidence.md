# Two old disks served a partition before another one's evidence arrived

Found by a model developer, as a remainder of [the sharing of evidence](old-disk-serves-partition-without-evidence.md).

**Symptom.** Two of three disks were rolled back, and the third had missed a commit. One partition reported both disks as old, while another served its old row. The same happened with one old disk beside a dropped tail.

**Cause.** A recovery waited for its node's disk check only beside a marked voter. Neither disk was marked until the evidence arrived.

**Fix.** An unmarked replica now waits beside any other voter that is recovering, marked or has a dropped tail. A voter that has joined has passed its own check, or has a floor from running voters, so a single restart still does not wait.
A replica with a dropped tail waits for the counts of the voters without one, as a marked replica does. The three levels are ordered, so no two voters wait for each other. No message or record has changed.

A waiting replica is now woken by the node with the most outstanding answers, and not by every node, since all replicas wait after a start of the whole cluster.

A first version also waited at a cluster's founding, where no evidence can prove a rollback. That changed every simulator run by a millisecond, and so failed two tests that miss their bounds in several seeds of a hundred without it too:
that of a [lossy link](lossy-link-is-detected-by-phase-of-ticks.md), and `TestUploadOfAnotherProcessRefusesNoPayment` (5 of 60 seeds). The founding no longer waits, which does not fix the latter.

**Cost.** The time from the start to a partition's first commit in the simulator, as means of 10 seeds:

| Restart | Before | After |
|---|---|---|
| One of three nodes | 14 ms | 14 ms |
| All three | 21 ms | 22 ms |
| All three, one with a dropped tail | 26 ms | 36 ms |
| All three, with 300 partitions | 90 ms | 93 ms |
| All six, with 60 partitions | 25 ms | 26 ms |
| Five of six, in a partition without the dead one | 23 ms | 329 ms |

The last row is the time for which a starting node counts every peer as reachable. Four real nodes with 20,000 partitions on three CPUs had all leaders 17.8 and 18.6 s after a restart before the change, and 17.1 and 17.5 s with it.

**Tests.** `TestTwoOldDisksAwaitEvidenceOfOtherPartition` fails without the fix. `model/disk_check.pml` has two old disks and a dropped tail, and needs each rule. `TestLateEvidenceSeeds` mixes old and empty disks and dropped tails with three and five replicas, and passed 1,000 seeds, as did `TestUnsharedEvidenceSeeds`. Each finds a planted bug in its second seed.

**Wrong guess.** With all partitions on the same nodes, the planted bug of the dropped tail needed 721 seeds. The other nodes' own checks wait for the old disk's answers in the partition with the evidence, and their probes carry it. The second scenario therefore has that partition on other nodes.
Its first version restarted those nodes too, and 4 of 250 seeds served the old row. They no longer do since those nodes keep running: no recovery waits for an unreachable node's evidence.
