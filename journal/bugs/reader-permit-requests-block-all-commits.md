# A reader's unused permits stopped the commits of an idle node

**Found by** a model tester. One connection sent 10,000 one-way `AcquirePermits` a second, and about 20 of an
application's commits succeeded in 20 s instead of 1,560.

**Cause.** A loop queued any number of one connection's requests, and served them in order. Each grant takes room until
it has decayed, so the queue reached its timeout of 5 s, and all other clients waited behind it.

**Fix.** A connection has at most 16 requests in each of a loop's two queues, twice what the Go client sends. A further
one is answered at once without a permit, and one without an ID is ignored. A reader's `refused_count` is ignored too,
since the placement controller moves leaders by it. `count` got no limit: any value that a real client can send
exceeds the window as well.

That limit alone failed with 50 such connections per node: 14 commits failed in 10 s. Connections therefore also take
turns, with one request each per round. None failed then, and the slowest took 88 ms (one run each).

**Cost.** One map update and one sorted insertion per request, only while a window is full. A reader's refusals are missing from
`requests_shed_total`. The reproduction had 1,523 commits, the slowest in 24 ms (one run).

**Hundreds of connections.** With 500 per node, 24 of 141 commits still failed, since the unused grants filled the window.
A connection that uses none of three grants in a second is now throttled: its requests leave the queues, and get one permit per
250 ms outside the window. Its next request with a permit ends that. One of 1,483 commits then failed, presumably in the first second, so a single
grant suffices if the connection has not used the loop recently. None of 1,623 and 1,593 failed, and the slowest took 35 ms.

A real client can be throttled while all its calls wait for another loop, or for one round trip after it was idle. Connections that spend
their permits on trivial reads, or that are replaced after each grant, still count as busy clients.

**A suspected regression that did not repeat.** A model tester sent bursts of 15,000 two-key `Apply` calls from 1,000 new clients, with a timeout of 2 s, to three
nodes with 48 partitions and `--loops 4`. At least 6 of 37 bursts left unknown outcomes, against none of 46 on nodes of cb36b1a and b5b7aaa, and none of 16 on nodes
whose `isThrottled` ignored `isNewInLongQueue`. The medians of the refusals were 143, 38 (cb36b1a) and 22.

The measurement was repeated with the client of 93ae3c7. It shared six cores with the nodes, on a busy machine. In the first series, each build in turn got
a new cluster for four bursts. In the second, all three clusters ran at once and got one burst each per round, in random order, so that a change in the machine's load affected them alike.

| Series | Nodes | Bursts with unknown outcomes | Most in one burst | Median refusals (quartiles) |
|---|---|---|---|---|
| First | 93ae3c7 | 1 of 16 | 7 | 357 (107, 603) |
| First | 93ae3c7 without `isNewInLongQueue` | 3 of 16 | 4,904 | 99 (16, 308) |
| First | cb36b1a | 0 of 16 | 0 | 100 (36, 176) |
| Second | 93ae3c7 | 11 of 57 | 7,143 | 254 (147, 664) |
| Second | 93ae3c7 without `isNewInLongQueue` | 8 of 57 | 6,060 | 434 (112, 678) |
| Second | cb36b1a | 7 of 57 | 1,634 | 274 (106, 575) |

All three builds leave unknown outcomes, and the first series' difference in refusals is absent from the second, so the throttle is unchanged.
The variance is too high to exclude a small effect, such as 100 refusals per burst. The cause of the bursts with thousands of unknown outcomes was not traced.

**Tests.** `TestUnusedPermitRequestsOfOneConnectionDoNotStarveAnother`, `TestConnectionsTakeTurnsForPermits` and
`TestHundredsOfConnectionsWithUnusedPermitsLeaveWindowFree` in `internal/partition`.
