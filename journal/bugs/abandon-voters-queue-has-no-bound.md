# An administrator's flood of `AbandonVoters` exhausted a node's memory

Found by `TestFloodOfEachRequestTypeLeavesNodesServing`, now and then at its default duration, and at once with `-flood.duration 3s`.

**Cause.** The request waits on every loop, but its connection is paused only by the backlog of one. The other loop's queue grew beyond 1,500 MiB, and delayed payments.

**Fix.** A node refuses more than 64 in progress. `partition recover` sends one at a time.
