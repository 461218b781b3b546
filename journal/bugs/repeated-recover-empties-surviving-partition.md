# Two recoveries resumed one partition from different replicas

**Found by** a model tester, on real processes.

**Symptom.** `partition recover --accept-loss` was interrupted and repeated, or run twice at once. The second run resumed the partition empty on another node. Both states had the same term and index, so Raft took them for equal, and rows vanished and returned with each leader switch.

**Cause.** A node's status omits a replica while it flushes a resumption, and the plan took an absent replica for a wiped one. Nothing excluded two runs.

**Fix.** Each node has a recovery lock in memory. Its status gives the lock's version, which changes with the process, the owner and each resumption. A run takes the locks of all answering nodes, each only at the version that its plan saw, and a node resumes only for the owner. A plan waits while a node is resuming.

| Also considered | Why not |
|---|---|
| The source's node ID in the generation | The replicas would agree, but the empty state could win |
| A lock in the metadata partition | That partition may be the one to resume |
| A lease | An interrupted run would block its repetition, and safety would depend on time |

**Cost.** One request per node and run, and a few bytes in each status. Nothing stored changes. A resumption needs the command and all answering nodes to have this fix: a node refuses an earlier command, and the command names an earlier node.

**Tests.** `TestRecoveryDuringFlushOfEarlierOneKeepsRows`, `TestRecoveryPlanIsRefusedAfterAnotherRecoveryHasBegun` and `TestRecoverySeeds` in the simulator. Before the fix, replicas diverged in 6 of its 300 seeds.
