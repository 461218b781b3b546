# A lost child resumes empty although a removed replica had its rows (open)

- **Found by:** a model tester, on real processes, in 2 of 2 runs.
- **Symptom:** A node is down, its replica moves away, the partition splits, and the child loses all three disks. When the node starts, it deletes its replica, which had an old copy of the child's rows. `partition recover` then truthfully reports that the child resumes from nothing. Without the split, or if the parent has no state either, it resumes from that replica.
- **Cause:** `deleteIfCompared` asks only a member of the parent. `findAncestor` uses a parent's replica only if the parent is in the plan too.
- **Fix:** None was attempted. The node would have to keep its replica until each split-off range has answered, and a resumption would have to take a child's rows without resuming the parent. Both change the protocol. The manual says to copy such a node's data directory before it starts.
- **Test:** `TestKnownIssueLostChildIgnoresRemovedReplicaOfParent` is expected to fail.
