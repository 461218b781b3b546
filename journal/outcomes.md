# Outcomes: storage and purge

## The purge

Problem, found by reading: each batch asked every partition that its commits named, about 1,000 of 30,000, and
one missing answer restarted it. It first runs after 24 hours, so no large cluster had run it.

The last two options of the first table and the last of the second were built. The others were compared by counterexample.

| What a partition states | Result |
|---|---|
| Its closed timestamp, which is already replicated | Needs no new rule, but one partition whose clock was ahead gives commits timestamps that the minimum does not reach for as long as the error was |
| Its watermark, also when idle | An idle partition's watermark would follow its leader's wall clock alone, so one wrong clock could expire all new IDs. A prepare can also follow the tick in the log |
| A logged `ResolvedBefore`, which follows the highest watermark and stays a retention behind the own clock (commit 0b0d878) | It must refuse prepares with an earlier start time. Beside a watermark in the future, one wrong reading of a leader's clock made its partition refuse all transactions on several partitions |
| Its closed timestamp, with a clock that follows the cluster's highest (chosen) | No refusal, no wall clock, no new entry and no new state. A clock that is ahead spreads to all commit timestamps, as a snapshot of all keys already makes it do |

The first option was rejected too early: its only defect is that an idle partition's clock stands still, and advancing a
clock is always safe. A commit's timestamp is at least that of each prepare record, so a closed timestamp at or above it
proves that the partition has finished the transaction. `TestWatermarkInFutureDoesNotSpread` fails with the third option.
Progress is still judged against the highest watermark. Judged against the highest clock, every partition that an outage
leaves with a prepared transaction would be silent after eight steps, and not only after a retention.

| How the statements spread | Result |
|---|---|
| Gossip of the minimum and of the silent partitions | Nobody can name a partition whose nodes are all down, or prove that the minimum covers all others, without a list of all |
| Gossip of a bitmap | 3.7 KB in each message at 30,000 partitions |
| One bit per node, for all its replicas | Unsafe: a partition can move from a node that has not reported to one that has |
| The controller collects them | Stops with the metadata partition, and one node gets a message from each |
| A tree of the nodes, with the set of partitions that have confirmed (chosen) | At most five messages per node and step. An unknown partition is silent by construction, so splits need no rule |

All replicas report, not only leaders: a switch between two nodes' reports would otherwise make a partition silent.
The first version sent the whole set in each report, and bytes per node grew by 12% from 300 to 1,200 partitions, and
those of the busiest node by 23%. Reports now list only the changes. The root still merges all IDs once per step.

`TestPurgeCostIsFlat` counts all peer messages but pings for 16 s, in which all outcomes expire. Almost all are
the partitions' own entries, of which a partition logs at most one per step to advance its clock. The table was measured with the
third option. With the chosen one, 300 partitions gave 9,653 messages and 237 KB per node, and 600 gave 9,714 and 242 KB.

| Partitions | Nodes | Messages per node: mean, highest | Kilobytes per node: mean, highest |
|---|---|---|---|
| 300 | 6 | 10,574; 11,141 | 253; 264 |
| 3,000 | 60 | 10,802; 11,656 | 267; 282 |
| 30,000 | 600 | 11,176; 11,789 | 297; 311 |

The largest run took 22 minutes and 7.7 GB. Its additional bytes are probably longer partition and node IDs, which was
not checked. The earlier purge was not measured at this size; it fails the test by its calls between partitions.

The leader reads each expired block once, outside the loop, and followers read nothing. Skipping that read would need
a proof that no commit names a partition outside the set, which a stale directory cannot give.

The random workload of `TestSeeds` seldom keeps a transaction prepared for a whole retention, so `TestPurgeSeeds`
withholds all outcomes from one partition for longer. It found the two planted bugs at seeds 43 and 36. The Spin
models have no retention, and are unchanged.

## The storage

Before the change, a profile of standard payments at 200,000 accounts showed:

| Work | Share of the servers' CPU |
|---|---|
| Buffering an outcome | 1.0% |
| Flushing the buffer, and compactions; about a quarter of the keys were outcomes | 10.0% and 6.2% |
| Looking for the outcome of a new transaction | 0.07% |
| Keeping prepare records, which seldom reach the engine | 0.6% |

The lookup was expected to cost several percent. It does not, because one client's IDs arrive almost in order, so
most are later than all recorded ones. Clients with different clocks lose that shortcut. Prepare records were left alone.

| Layout | Result |
|---|---|
| Files outside the engine | Not built: snapshots, the applied index and disk accounting would each need a second path |
| Blocks of a fixed count, equal on all replicas | Not built: each flush would rewrite the open block, about eight times the new bytes at the production rate |
| Disjoint sorted blocks | Not built: the window for late outcomes must be written twice |
| One block per flush, inside the engine (chosen) | Under 18 bytes per outcome on a busy partition, against 46 in key and value. Replicas can be compared only after decoding |

At the production rate a flush holds about five outcomes per partition, so the key counts for more: about 26 bytes
each, by calculation. A lookup seeks to its start time, and visits the keys of at most 4.3 s.

The filter stores the latest start time per slot, so it needs no generations and no deletes. Adding to it at each
apply cost 0.86% of the CPU in cache misses, as much as the buffering that it replaced. It is now filled in batches.

Blocks rely on one outcome per transaction and partition. A temporary assertion of that held in all kinds of seeds,
at a seed count of 1,500.

One-shot payments per server core-second, in alternating runs of 22 s on 8 CPUs of a shared machine, were 2,849 and
2,714 before the change, and 3,040 and 3,054 with blocks and the unbatched filter.

On an idle machine of 32 cores, the blocks alone raised that figure from 4,200, 4,421 and 4,338 to 4,660, 4,675 and
4,601, or by 7% at the median (`bench payments --one-shot --duration 20s`). The full data size was not measured.

An idle node with 1,000 replicas used about 4% of a core on the shared machine, before and after the change, and 2.2%
with 16 replicas. Six minutes after its start it used 2.7%, so it misses the target of 1%.
The purge was not in the top of that profile. Wake-ups and the estimates of the replicas' sizes were.
