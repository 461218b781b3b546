# The old disk of a former leader was not marked

Found by a model tester, on real processes.

## Symptom

Node 2 acknowledged a commit to node 3, became the leader, and restarted with an old copy of its disk. Node 3 was running, but
did not mark it. After node 3 had lost its disk, the partition served without the commit.

## Cause

A peer knew a log's length only from recovery replies, and from the acknowledgements of its own current term as leader.

## Fix

A leader records at the end of each turn how far each member holds the committed log, and sends that with every append and
heartbeat. For itself it uses its applied index. Its commit index would mark an intact disk after a power loss, since the two
followers can commit an entry that it has not synced.

The values are also durable. [An old disk beside an empty one](old-and-empty-disk-lose-commits-silently.md) has that part,
the alternatives and the cost.

## Tests

`TestOldDiskIsMarkedAfterLeaderSwitch` fails without the fix.
