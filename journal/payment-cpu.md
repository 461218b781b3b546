# The CPU time of a payment outside the storage

## Problem

A saturated payment cost 130 to 150 µs of server CPU, against a target of 50. This page covers everything but the storage. **The target is missed.**

`perf` on three two-core nodes, with `bench payments --accounts 1000000 --partitions 150 --server-cores 2 --hot-payee-rate 20`, in percent:

| | Transactions | Replication | Decoding requests | Scheduling | Sockets | Collector | Storage and log |
|---|--:|--:|--:|--:|--:|--:|--:|
| 8d3b8301 | 18.9 | 17.4 | 8.1 | 5.8 | 5.6 | 2.3 | 41.7 |
| Afterwards, with changes to the storage too | 19.7 | 16.6 | 6.6 | 5.8 | 5.6 | 2.4 | 43.2 |

A payment was 2.8 requests, 1.6 log entries, 0.15 log writes, 0.3 TCP segments, and 95 allocations of 11 KB in all. The allocator had 8.4%, spread over those columns, and now has 6.8%.

**Method.** One build cost 91 and 117 µs in two runs a minute apart. Two clusters that run *at the same time* on the same eight CPUs agree within about 2%, so the
figures below are the ratios of such pairs. Saturated pairs have `--server-cores 1`. *Low* is `--rate 750 --partitions 150 --server-cores 2`.

## Kept

| Change | Share of the profile before | After |
|---|--:|--:|
| A small statement, commit or outcome is decoded into one struct. A commit takes two allocations, and its keys and values share one | 4.2 | 3.4 |
| A follower decodes an outcome into reused messages, and a prepare into one struct | 2.0 | 1.2 |
| The scan of a request parses each field once | 1.5 | 1.2 |
| A commit skips the checks of the voters' disks while none is full | 0.7 | Not measured |

The first three, with the first three changes of [packets.md](packets.md) and that day's first changes to the storage and the client, gave 0.97, 0.95 and 0.95. Alternating on an idle machine, with only the changes of these two pages, 8d3b8301 cost
136, 126 and 130 µs. The new build cost 137 at 6.7% steal, 119 and 126.

The decoder is still the generated one. The `pool` option of its generator makes it fill the spare capacity of repeated fields, and no pool is generated.

## Tried without enough gain

| Attempt | Saturated | Low | Conclusion |
|---|---|---|---|
| Profile-guided optimization | 1.01, 1.04, 1.01 | 1.00, 1.02 | Instructions are not the cost |
| Code and constants remapped to huge pages | 1.01, 0.99 | 1.01, 1.00 | Nor are the code's address translations |
| Prefetch instructions for the request, the context, the replica and the entries (`drafts/prefetch-instructions.patch`) | 0.95, 0.98, 1.01; with two cores 0.97, 0.99, 1.01 | 1.00, 0.99 | 1.5% does not pay for assembly and unchecked pointers |
| `drafts/wait-on-processor.patch`, with the sockets removed from the runtime's poller | | 0.97, 0.97, 0.96, 0.97 | That removal ends the draft's loss. The guess was 9%, but most of the poller's time is the wake-up itself |
| A worker prefers the loop that it ran last | Not timed | | A quarter of the turns run on another CPU than the one before, and their commits take 12% longer. The preference left 18%, which is worth about 1% |

## What stands in the way

- No function outside the storage and the runtime has 1% of the profile, and better code generation gains nothing. The time is spread over the first touches of each request, context and replica.
- Everything outside the storage is about 70 µs of 125, and the storage 55. Each half alone exceeds the target.
- The roofline assumes batches of 64. With 512 payments in flight on 150 partitions, a log write has about 30 entries, but of so many partitions that an append has only a few. Each payment therefore pays for most of a round of
  its own Raft group, on three nodes. One log per set of voters, in place of one per partition, would remove that, and with it the switch of a single partition.
- At the low rate, a participant causes about nine wake-ups, and each starts with cold caches. Waking is a sixth of the time, and the sends and syncs another quarter.
