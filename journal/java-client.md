# The Java client and silent gateways

## Problem

With one node paused, a plain gRPC caller waited for each call's deadline. A short deadline is no remedy, since it also ends lock waits.

## Design

A call that has heard nothing from its gateway for 100 ms causes one health check, shared by all calls. If that is unanswered for 150 ms, the calls are resent elsewhere. Traces show that after 250 to 310 ms, while the partitions served again after 480 to 900 ms, so this detection is not what a payment waits for. A gateway then spends 100 ms more on each partition whose cached leader is the paused node.

Replay after a failover is in the client, because a token cannot hold the statements. It uses a new ID after the durable abort of the old one, so `getId` turns it off.

## Stale statements after a pause

In 13 runs of the pause test the slowest payment took 652 to 984 ms. In a fourteenth it took 2,040 ms. With 32 workers on 600 accounts, 8 of 32 pauses had a call above 750 ms, and each began after the node had *resumed*. The resumed gateway reads stale statements together with their cancellations. Our reading is that such a statement locks a key for an aborted transaction, and is cancelled before it can release it.

Delaying a cancellation by 500 ms left 2 such pauses of 32. Their cause was not found at first.

dd7c4f06 addressed it. A resumed gateway can complete a statement whose transaction has aborted through another gateway, and the leader asked the coordinator
about such a holder only after a second. It now asks after 100 ms. The 32 pauses were not repeated; `FaultTest` requires payments within a second through three.
