# A recovery ignored a removed replica that had the last copy of the rows

- **Found by:** a model tester, on real processes, in 4 of 4 runs.
- **Symptom:** A replica was moved away while its node was down, and the partition then lost all three disks. The report said `nothing (empty)`. The node then deleted its rows, or served them if it happened to be chosen for the empty partition.
- **Cause:** The plan considered only the partition's members. The node also deleted its replica on the reply of any member with state, even from an older disk.
- **Fix:** After a loss, a removed replica is the source if no member has state, or if its log is newer and neither has diverged. A node without a leader keeps it until a member's log reaches its applied index, or the partition resumes.
- **Tests:** `TestPartitionResumesFromRemovedReplica` and `TestRemovedReplicaIsKeptUntilLostDisksAreBack` fail without the fix. Both variants of the reproduction resume from that node, and say so.
