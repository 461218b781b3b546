# Packets per payment

**The largest change below was removed again:** answers no longer return on the leader's connection. Its code is in 547e2f85 and b9218c2b. The figures marked "after" include it, so by the single gains about a sixth of the segments is saved, not a third. That was not measured again.

With a node's link limited to less than its traffic, the slowest payment took 6.6 s in one run, and in another 28.7 s with 6,794 failures. It took 1.4 s at 8d3b8301, and 1.1 s with only that change disabled, in one run each. The likely cause is that the answers no longer queued behind the other leaders' appends, so the node's commits looked prompt while its clients waited. Bringing the change back needs another signal of a saturated link.

## Problem

On 600 nodes, the network tunnel took 30% of the servers' cores and the nodes 19% ([where-time-goes.md](where-time-goes.md)). Its cost is per packet, and at 250
payments/s per node nothing is batched. Three nodes hide most of this, since all their partitions have the same voters. The layout here is therefore

```sh
handoffdb bench payments --nodes 18 --partitions 900 --rate 4500 --clients 90 --server-cores 2 --hot-payee-rate 2
```

in which a node has about 11 peers, and a client's connection carries three payments a second. Segments are `OutSegs` of `/proc/net/snmp`, in a network namespace of
the run's own. A temporary patch counted the writes by the types of their messages.

| Segments per payment | Before, at 3,600/s with 18 clients | After | Needed by the protocol |
|---|--:|--:|--:|
| Statements, commits and their responses | 4.7 | 4.7 | 4.7 |
| Outcomes from the client | 0.4 | 0.4 | 0.4 |
| Appends and their answers | 5.6 | 4.9 | 4.8 |
| Heartbeats that bring a quiet partition's followers the commit index | 0.4 | 0.2 | |
| Pings, which are 115 per node and second | 0.6 | 0.5 | |
| TCP's acknowledgements without data | 7.9 | 2.2 | 1.2, for each last response |
| **All** | **19.5** | **12.9** | 11.1 |

Gossip sends nothing while the directory is unchanged, and the controller one request per node and second.

## Changes

| Change | Segments per second at 3,600 payments/s, before | After |
|---|---|---|
| A deferred outcome waits for a batch to the same voters; 18 clients | 71,600, 69,700 | 65,500, 65,400 |
| Answers to appends return on the leader's connection; 18 clients | 65,500, 65,400 | 50,100, 50,200 |
| `TCP_QUICKACK` keeps a sparse connection interactive; 90 clients | 52,400, 52,600 | 47,600, 47,800 |
| A feed's clock entries wait for a batch; 12 nodes at 3,000/s, 14 readers | 48,700, 49,100 | 45,700, 44,600 |

8d3b8301 sent 73,100 in the layout of the last row.

**Outcomes.** They used to join any batch of their node. That shares the leader's sync, but with five sets of voters per node, four of five went to other
followers: 11,300 appends took 10,100 packets. By the rates of those batches, an outcome now waits about 17 ms instead of 3, and still at most until the next tick. Anything that waits for it ends the wait.

**Answers.** Each connection carried data in one direction, so nearly every segment had an acknowledgement of its own.

| Option | Verdict |
|---|---|
| `TCP_QUICKACK` off on one-way connections | The kernel still acknowledges every second segment ([cache-misses.md](cache-misses.md)) |
| One connection per pair of nodes | Not built. It needs a tie-break, and two segments in a row in one direction would still be acknowledged |
| **A frame of only answers takes the connection that brought the appends** | Chosen. Appends and answers alternate, and the dialer asks for it in its hello, so no format version is needed |

Such an answer can overtake the follower's other messages, which `env.Network` has always allowed. Rejections, recovery and votes keep their connections. An answer admits no
process: it is delivered only while the follower's own connections are from the same one, and no newer one is known. The simulator has no connections, so
`TestReplyOfPreviousProcessIsDropped` checks that on sockets, and fails without either condition. The seeds and the recovery suite also passed
once with the answers on a simulated link of their own.

*A mistake.* The first version let the follower's own data connection close when idle, so a node without leaders would have had to dial in its first switch.

**Sparse connections.** Linux lets an answer carry the acknowledgement only while it counts a connection as interactive, and each delayed acknowledgement ends that. A dialer now restores
the state before a write that follows a silence. A node acknowledges a client's outcome at once, since it has no response, and stays interactive.

**Feeds.** On 600 nodes, each of 14 readers asks each loop for about two partitions, five times a second. By that count, their clock entries are about 90 replication rounds per node and second,
beside 300 for payments. They now wait up to 30 ms for a batch. **That costs lag:** the median rose from 206 and 215 ms to 241 and 234. Proposing the entry ahead of the next
expected poll would cost none, but needs a prediction per partition and more entries. It was not built.

## Result

8d3b8301 against that commit with only these changes and those of [payment-cpu.md](payment-cpu.md), alternating on an idle 32-core machine, in the layout above:

| | Before | After |
|---|---|---|
| Segments per payment | 19.9, 19.8, 19.7 | 13.1, 12.8, 12.9 |
| Server CPU per payment, µs | 1,071, 1,154, 1,097 | 1,077, 966, 1,045 |
| p50; p99, ms | 2.2, 3.8, 2.3; 7.0, 17.8, 7.7 | 2.9, 2.0, 2.4; 13.7, 7.9, 9.8 |
| Steal, % | 0.6, **23.9**, 1.2 | **12.8**, 0.5, 3.9 |
| Three nodes at `--rate 750`, µs | 930, 955, 905 | 908, 908, 926 |

Steal time decides those latencies. Two clusters of nine nodes therefore also ran at the same time, on the same eight CPUs and disk, at 2,000 payments/s each:

| | Before | After |
|---|---|---|
| Server CPU per payment, µs | 723, 809, 850, 865 | 674, 750, 793, 802 |
| p50, ms | 1.78, 2.03, 2.14, 2.23 | 1.77, 2.04, 2.11, 2.18 |
| p99, ms | 10.3, 20.3, 17.0, 28.3 | 10.4, 20.2, 16.1, 27.1 |
| p99 and p99.9 with 1% of all packets dropped, ms | 212, 212; 233, 235 | 208, 210; 231, 244 |

Loopback makes a packet cheap, so the 7% understates what a tunnel saves.

## What remains

- A ping and its acknowledgement are 7% of the segments. Pings are further apart than the kernel delays an acknowledgement, so a shared connection would save one segment in four.
- A leader acknowledges an answer by itself if its next append to that node follows more than 40 ms later.
- Sending each append to one follower first would save up to a third, but a commit would no longer take the faster of two.
