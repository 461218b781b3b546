# Follower reads and feed reads queued without a bound

Found by a model tester, on real processes.

**Symptom.** Pipelined follower reads of a restricted reader took a node to 6.8 GiB. 300,000 feed reads were executed long after their timeout, and another client's scan of one row failed after 60 s.

**Cause.** `startFollowerRead` copied the loop's resources by value, so each read had a private queue and memory counter. Feed reads entered the shared queue directly, and not through the count that bounded the other reads. That count was per partition and the queue first in, first out, so even a bounded flood delayed or excluded everyone.

**Fix.** `Environment.AddReadForCall` is the one entry for a request that holds no state. It sheds at full memory and at 4,096 waiting reads of a connection, or at 4 once the loop has 8,192. It drops a read whose timeout has passed. Connections take turns, so a flood delays another client by one read per turn. It replaces `WaitingReads.ReadInBackground`. `go vet` reports a copy of the `Environment`, and the client gives its follower reads a timeout.

**Cost.** Two map operations per scan. Point reads and payments do not use the queue.

**Test.** `TestFloodOfBackgroundReadsIsBounded` in `sim/feed` failed for both types. `TestFloodsDelayOtherReadByOneTurnEach` and `TestQueuedReadIsDroppedAfterItsTimeout` in `txn/service` cover the new queue.
