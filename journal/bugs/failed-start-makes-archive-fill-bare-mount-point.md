# A failed `archive start` made a node archive into a bare mount point

**Found by** a model tester, on real processes.

**Symptom.** The machines had restarted without the shared file system. A repeated `start` on one of them failed, but all shards then moved to that node, and the lag fell to 2 s while nothing reached the destination.

**Cause.** The command took the mount point for an emptied destination, and wrote the label and the upload directory before it probed the nodes. Those are what lets a node write.

**Fix.** The command first creates only a marker with a random name, which every reachable node must find. That also refuses a command whose own machine alone lacks the mount. An ID in the label was rejected, since the previous release checks the label's exact fields.

**Cost.** One more round of probes. Nodes of format version 4 are not asked, and processes that all share one bare mount point still look like an emptied destination.

**Test.** `TestArchiveStartLeavesNothingInDirectoryThatNodesDoNotShare` in `e2e`.
