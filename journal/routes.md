# Leaders of a new client, and the driver

## Problem

On 600 machines, one payment in three to eight was redirected (`scale.md`). Descriptors spread by
gossip, but leaders do not: a node knows those of its own 150 replicas. A new client therefore
guessed one of three replicas for nearly every partition, and paid a dial on its first request to
each node.

## Options

| Option | Result |
|---|---|
| Gossip leaders like descriptors | Not built. Every node would receive every switch, so its cost would grow with the cluster |
| Ask each node when the client first connects to it | Not built. A client with one key would pay for an answer that it never uses, and a drain would not be covered |
| Ask a node once it has redirected two partitions | Chosen. One rule covers a new client and a drain, and nodes do nothing in the background |
| Ask all nodes at once | Kept as the optional `Client.Preload`, since it also opens the connections |

The query runs in the background, at most once per 50 ms and node.

Redirects in the simulator, at 2,500 payments/s with uniform keys and a 2 ms round trip, with one
seed (`go test ./internal/sim -run TestClientsLearnLeadersPerNode -v -sim.scale-nodes 600`). They
were measured with the first answer format, below.

| | Before | After |
|---|---|---|
| 48 nodes, a new client's first 2,400 payments | 1,052 | 70 |
| 600 nodes, its first 30,000 payments | 13,946 (0.46 each) | 836 (0.028 each) |
| 600 nodes, after `Preload`, 15,000 payments | | 0 |
| 600 nodes, a drain of 50 leaders, then 30,000 payments | 35 | 2 |

That drain had ended before the payments. During a slow one, each answer covers only the leaders
that have moved so far.

### Failure: answering with whole routes

The first answer reused `Route` and its limit of 4,096 per response. That passed in the simulator,
but not on 12 real nodes with 7,500 replicas each. The leaders beyond the limit were never learned,
so their redirects kept fetching the same page, which took 40% of the driver's CPU. An answer now
holds only partition, leader and term, for up to 65,536 replicas.

About 20,000 payments at 2,500/s on those nodes, one run each:

| | Redirects | Driver CPU per payment |
|---|---|---|
| No query | 7,947 | Not measured |
| Whole routes, new client | 3,355 | 549 µs |
| Leaders only, new client | 145 | 328 µs |
| Leaders only, preloaded, with a switch each second | 14 | 332 µs |

The machine had a load average of 40 to 60 on 32 cores, so these runs say nothing about latency.

## Attribution of aborts

The nodes' counter of unplanned takeovers could not serve: it names no partition, and it counts any
takeover without a handoff, so a switch that lost its handoff would pass as a crash. The drivers'
own records of switches miss drains and balancing. A leader now reports the age of its term, and
whether it campaigned for lack of a healthy leader. The driver asks right after each abort, because
a history would be lost with the next crash.

With two saturating drivers that switched every 200 ms, one node killed and another paused, 12 of
15 aborts were confirmed as failovers. The other three had waited 3 s for a hot payee. Two of them
overlapped both a failover of one partition and a switch of the other, and for the third a leader
changed again before it answered. They count against the switch. The client's error does not name
the partition that lost the context, which could have decided the first two.

The drivers also asked for the nodes' CPU time after their common start time, with a request that
estimates the size of every replica. With 7,500 replicas per node, that started the payments 0.9 to
2.5 s late even when it was sent a second early. Without sizes, the delay was 0.4 ms.

## Driver CPU

With 30,000 partitions on the 12 nodes and four threads, a payment cost the driver about 330 µs at
2,500/s, and 99 µs in a closed loop of 512 at 16,700/s. At 2,500/s a driver thus uses a fifth of four
cores. Its cost with 600 connections was not measured.

| Share of the profile | 2,500/s | Closed loop |
|---|---|---|
| Socket calls, with loopback delivery | 26% | 31% |
| Go scheduler | 21% | 6% |
| Allocation | 10% | 8% |
| Stack growth of new goroutines | 7% | – |
| Finding the partition of a key | 6% | 6% |

The open loop now reuses its goroutines. In alternating runs, 327, 331 and 308 µs became 298, 297 and
317 µs. The socket calls are one write per request, which a driver with hundreds of connections has
no chance to batch.
