# The storage's share of a saturated payment

## Where the time goes

One profile of 20 s at 8d3b8301: three two-core nodes, 8 million accounts and 150 partitions, at 109 µs per payment. Storage had half of it.
The limits are those of [roofline.md](roofline.md).

| Work, all replicas | µs | Limit | Largest parts |
|---|--:|--:|---|
| Compactions, as paced, so with growing debt | 19 | 2 | Encoding 4, compression 3, system calls 2 |
| Point reads | 17 | 8.5 | `preadv2` 3.3, the second lookup after a probe 2.0, indexes 1.7 |
| Applying entries | 13 | 5 | Copies, partly into new pages, 4; sorting 1.4; outcomes 1.9 |
| Merges of runs, and updates of the value cache. No flush wrote in this profile | 4 | 1 | |
| The log | 3.4 | 3 | `io_submit` 2.1 |

## Changes

`go test ./internal/harness/replay -bench . -benchtime 6000000x -replay.accounts 10000000 -replay.cache-bytes 1073741824` on two cores takes about a minute. Relative to its memtables, that is
about 10 minutes at full size. Three pairs ran side by side. Figures are per payment on one replica, and the parts are from the last pair's profiles.

| | 8d3b8301 | After |
|---|---|---|
| CPU µs, with the generator | 18.3, 18.7, 19.5 | 15.9, 16.4, 16.0 |
| The generator, whose change is unrelated | 2.3 | 1.3 |
| Reads; applying; flushes; compactions | 4.5; 2.4; 2.2; 4.2 | 3.8; 2.1; 2.2; 2.9 |
| Bytes written; the same with the debt at the end | 866 to 890; 1,230 to 1,240 | 714 to 748; 1,184 to 1,201 |

**Most of the compactions' gain is postponed work,** as the last row shows: level 0 may now be 25 deep instead of 20. The reads gain from one search for all layers in
place of one per layer, smaller indexes, 16 bits per key in the filters of level 0, and huge pages for the value cache. Each was expected to gain about 1% of a payment,
which no single run resolves, so they were not timed separately.

On clusters, in three alternating runs of 25 to 30 s that differed only in the storage, with verified data and 1 to 5% steal time. Four clusters shared the disk, which spoiled the latencies.

| `bench payments --partitions 150 --hot-payee-rate 20`, µs | Before | After |
|---|---|---|
| `--server-cores 2 --accounts 4000000` | 147, 151, 143 | 140, 143, 123 |
| `--server-cores 1 --accounts 2000000`, with a cache of 512 MiB | 155, 155, 151 | 145, 144, 134 |
| `--rate 750 --accounts 50000` | 968, 841, 850 | 891, 825, 828 |

That is 5 to 7% at the medians of the saturated runs, which are too short for steady compactions.

## What stands in the way of 50 µs

In the replay, storage takes about 11 µs on each replica, and its debt would add 3. **That is 33 to 42 µs of the 50,** without outcomes, the log or anything else.

- **Leveled compaction.** Scattered writes are rewritten four to five times, at 0.65 µs a row in Pebble. The shape of the tree hardly changes that. With 10 million payments, one run each:

  | Compaction at depth; size of the next level | CPU µs | Bytes written | With the debt |
  |---|--:|--:|--:|
  | 10; 10 memtables | 20.3 | 993 | 1,281 |
  | 10; 30 memtables | 19.9 | 864 | 1,068, against a higher limit |
  | 20; 20 memtables | 18.8 | 796 | 1,128 |

  The last would double the blocks that a scan reads on every node. Tiering would rewrite about 40% less by calculation, but Pebble gives no control over its merges inside level 0.
- **A flat remainder.** No function of this project has over 2% of a payment. These were estimated from the profile, and not built:

| Option | Gain, µs | Reason |
|---|--:|---|
| Skip compression where it saves little | 2.5 | It would suit the benchmark's random padding, and little else |
| Offset-value codes in the merges of runs | 1.5 | A second merger, and twice the memory per record |
| Keep a probe's result for the read that follows | 1 | The store would need to know when a callback ends |
| Update the value cache without its lock for absent keys | 0.7 | It races with the doubling of the slots |
| Reuse a memtable's pages when its size doubles | 2 | Only in a node's first minute at saturation |
