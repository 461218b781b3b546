# A disk that one partition reported as old served its other partitions

Found by a model tester, on real processes, from a simulator failure in the metadata partition.

**Symptom.** Node 1 was down, a commit reached nodes 2 and 3, and then disk 3 was emptied and volume 2 rolled back. A partition with a commit between the snapshot and the crash of node 1 reported the loss. One without such a commit served its old row.

**Cause.** Each partition records what it has seen of its own replicas, although a rollback affects the node's whole log.

**Fix.** `rejoin.DiskCheck`. A replica whose log lacks an entry that a peer has seen under the same recovery count proves a rollback, and the node marks all its recovering replicas. It marks that replica last, so a crash in between repeats the detection. Two waits close the race, both only beside a marked voter: an unmarked replica takes its count once the reachable voters have answered all replicas of its node, and a marked one once the unmarked voters have taken theirs. No message or record has changed. `model/disk_check.pml` needs each of these rules.

| Option | Result |
|---|---|
| Any refuted replica marks the node | Rejected by the model and a test. A partition that has recovered on a replacement disk refutes the original, so putting that back would no longer end the outage of the others |
| An already marked replica proves the rollback again at each start | Rejected by reasoning. It would mark replicas that have caught up since |
| Every restart waits for the check | Not built. Each restart would wait for the node's slowest partition. A wait [beside a recovering voter](two-old-disks-recover-before-evidence.md) covers two rolled-back disks too |
| One progress value per node | Not built. It needs a record and a message, and has the first option's problem |

A first version let the marked replica continue after its timeout although the voter was down. That voter's next process then confirmed the count before its own check. Its reply is now dropped instead.

**Cost.** Beside an empty disk, a rollback now stops all partitions of those two nodes, also idle ones that have lost nothing, since nothing can prove that. A recovery beside a marked voter waits up to 5 s for a healthy node that does not answer, and a marked replica up to 10 s for a recovering voter. In the simulator, the first commits after a restart with one intact, empty or old disk come within 3 ms of their former time (means of 20 seeds, with one to three nodes restarting). An empty replica beside one restarted voter is healthy after 521 ms instead of 430.

**Still open.** In each remaining case, a harmless history gives every partition the same evidence. A rule that stops the old rows would report a loss in that history too, which only `partition recover --accept-loss` ends.

| The evidence | The harmless history | Attempt |
|---|---|---|
| Is in a partition that the old disk lacks, after a move or a split | The original is put back after that partition has come to its replacement disk | [A patch](../drafts/missing-replica-proves-rollback.patch) lets a missing replica prove the rollback. It fixes `TestKnownIssueOldDiskServesBesideEvidenceOfMovedPartition`, and fails `TestOriginalDiskIsIntactAfterMoveToItsReplacement`. No replica of that original is refuted, so a veto by the other replicas cannot separate the two |
| Has a later recovery count than the disk | The original is put back after that partition has recovered on the replacement | The first option above |
| Is against a disk with a dropped tail, beside another such disk. Beside a marked one, the dropped tail blocks the partition anyway | Both disks have damaged their last write, which needs no operator | Counting it passes the seeds of dropped tails, but would break that promise for the nodes' other partitions. Not landed |
| Is on an unreachable node, or comes after the timeouts | A restart beside a dead node that has no replica of the partition | None. Waiting for it would let any dead node stop a restarted majority |

The first two cases are undecidable only with what the nodes store today. A random ID per disk in each peer's progress entry, renewed when the disk is found old, would separate an empty or detected replacement from a rollback. It was not built.
It adds to every log record, and works only once all nodes have a new format. A node learns of a missing replica by gossip, so every restart of several voters would also have to wait a second for that.

**Tests.** `TestEvidenceOfOnePartitionMarksAllReplicasOfOldDisk`, `TestRecoveryBesideRunningVoterAwaitsEvidenceOfOtherPartition` and `TestOldDiskSeeds`. `TestOriginalDiskIsIntactForPartitionThatNoOtherDiskHasServed` guards against the first option. `TestOmittedVoterReportsDivergenceAtFirstEntryOfTerm` needs an undetected rollback, so it now withholds the other partitions' evidence.

A model tester then showed one more case on real processes, in three of three runs: the partition with the evidence had moved to the node after the snapshot. A replica that the disk lacks proves nothing, since an original disk that is put back lacks it too. `TestKnownIssueOldDiskServesBesideEvidenceOfMovedPartition` shows it.
