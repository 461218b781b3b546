# An administrator's flood of `AbandonVoters` exhausted a node's memory

Found by `TestFloodOfEachRequestTypeLeavesNodesServing`, now and then at its default duration, and at once with `-flood.duration 3s`.

**Cause.** The request waits on every loop, but its connection is paused only by the backlog of one. The other loop's queue grew beyond 1,500 MiB, and delayed payments.

**First fix.** A node refused more than 64 in progress.

**General fix,** which replaces it. A request that names no partition is paused by the backlog of the whole node, unless it is a renewal or a lookup of routes. `GetNodeStatus` and `Drain` also wait on all loops. Their reservations ended a second after one loop had passed them, so they had the same gap at a lower rate.

**Cost.** While any loop has a backlog, a status request waits for its turn among the paused connections. Before, that depended on one loop.

**Tests.** `TestRequestToNodeIsPausedByEveryLoop`. Without either fix, 8 s of the flood delayed a payment by 6 to 8 s.
