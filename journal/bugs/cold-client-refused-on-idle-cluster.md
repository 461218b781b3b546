# An idle cluster refused most of a new client's first burst

**Found by** a model tester, on real processes. At a round trip of 80 to 200 ms, 40 to 80% of a new client's first burst returned an `*OverloadedError`.

**Cause.** Commit a3576af, a change for `many-clients-collapse-goodput.md`, had two faults that were in no release.

| Fault | Effect |
|---|---|
| A client assumed 2 permits of an unknown node, and of its other loops what the first response reported. A grant reports none, even on an idle loop | Each further call waited for a round trip per loop, which took the half of its deadline that it may wait |
| A loop throttled a new connection after one unused grant, to one permit per 250 ms | A call on several loops holds one permit unused while it waits for the next, so the client throttled itself |

**Fix.** In de31105, a client again assumes 64 permits of each loop that has not reported its window. A loop throttles a new connection after one
grant only if its queue is long.

**Cost.** Thousands of new clients can again send 64 calls each to a full loop.

**Tests.** `TestNewClientStartsBurstWithoutWait` in `internal/router`, and `TestIdleLoopDoesNotThrottleNewClient` in `internal/partition`.

**A third fault** remained, as another model tester showed with four loops per node: 1,141 to 1,641 of 3,000 reads were refused. Until a node has reported its loop count, all calls
to it wait in one queue, and nothing moved them to their loops. That report now wakes them, unless it says that the node is full. Waking them always let a new client assume
further permits of a full loop, which an existing test forbids. The reproduction then refused none in nine bursts. `TestWaiterMovesToItsLoopOnceNodeReportsLoopCount` fails
without the fix, and also bounds the initial permits.
