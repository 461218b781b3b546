# Thousands of clients stayed congested after a node's pause

**Found by** a model tester. With 3,000 clients at 80% of the capacity, a pause of 2 s delayed payments by 4.5 to 38 s, and failed some.

**Cause.** The backlog of the failover started five feedbacks, which `../many-clients.md` has with their traces. Each lowered the throughput below the offered rate:
long turns and so long lock holds, 64 KiB of send buffer per response, a request for permits per payment, stale calls that got no turn, and repeated leader watches.

**Fix.** A loop queues the first requests that hold no lock, starts 16 per turn, and leaves sparse clients their permits after a stall. Small messages get
small buffers, and a client watches only while a call waits.

**Tests.** `TestManyClientsRecoverFromPause` in the simulator, `TestOnlySingleRequestsOfManyClientsWaitOutsideWindow`, `TestFullSingleQueueStillRenewsPermits`,
`TestLimitedSingleCallbacksYieldToLaterStartedOnes` and `TestSmallMessagesToManyConnectionsTakeLittleMemory`.

**Cost.** About 3% of the saturated rate with more than 64 clients per loop. If a loop last reported a queue, a call to it asks for a successor after 600 ms instead of 100.

**Still open.** `TestKnownIssueManyClientsStayCongestedAfterPause` shows on about one seed in 20, against one in two before.
A load above the capacity of the remaining nodes can still collapse a driver with 3,000 clients on four CPUs. Released clients do not mark their
requests, so they get only the smaller buffers and the changes to renewals and stale calls.
