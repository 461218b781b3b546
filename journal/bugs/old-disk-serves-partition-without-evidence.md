# Open: a disk that one partition reports as old serves its other partitions

Found by a model tester, on real processes, from a simulator failure in the metadata partition.

**Symptom.** Node 1 was down, a commit reached nodes 2 and 3, and then disk 3 was emptied and volume 2 rolled back. A partition with a commit between the snapshot and the crash of node 1 reported the loss. One without such a commit served its old row.

**Cause.** Each partition records what it has seen of its own replicas, although a rollback affects the node's whole log.

**Not fixed.** Marking a node's other replicas once one is refuted would race with their recoveries, which take milliseconds. A complete fix needs one durable progress value per node that each recovery compares first, so a new record, a new message and a model. It was not attempted.

**Test.** `TestKnownIssueOldDiskServesPartitionWithoutEvidence` is expected to fail.
