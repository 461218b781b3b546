# Requests to a node were paused by the wrong loop's backlog

- **Found by:** the [floods](../floods.md), on two cores.
- **Symptom:** beside a flood of refused `ResumePartition` requests, another client made no payment for a minute. In another run the node passed 1,200 MiB.
- **Cause:** a connection pauses if the loop of its request's partition has a backlog. A request to the node has the partition ID 0, but these run on the loop of the partition in their body.
- **Fix:** the backlog and the reservation use that partition, also for `ListIncomplete` and `GetDigest`.
- **Cost:** none.
- **Test:** `TestFloodOfEachRequestTypeLeavesNodesServing/resume_partition`. It shows the bug only while the loop is slower than the connections' readers: in two of four runs without the fix.
