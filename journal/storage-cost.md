# The storage cost of a payment at 40 million accounts

## Problem

At full size a payment cost 765 µs of server CPU and 10 KB of disk writes per replica, against 240 µs with 200,000
accounts. Point reads, compactions and the apply were over half of one profile. [roofline.md](roofline.md) puts the
hardware's limit near 25 µs.

## The experiment

`go test ./internal/harness/replay -bench . -benchtime 4000000x` applies one node's share of the payments to a real
store and engine, on four loops, and reads for 6 of 16 partitions. It ingests the 40 million accounts in seconds.
Figures are µs of CPU per payment **on one replica**, and include about 5 for the generator. Each is one run on a
32-core machine that other work shared, at load averages of 9 to 45, so differences below a fifth mean little.

| Design | Payments | µs | Reads | Memtable writes | Flush, compaction | Disk bytes |
|---|--:|--:|--:|--:|--:|--:|
| Before: 32 MiB memtables, 64 MiB block cache | 2M | 103 | 57 | 7.5 | 12 | 1,214 and rising |
| Pebble tuned: 512 MiB memtables, 4 GiB cache, 16 MiB tables, buffered files | 8M | 64 | 29 | 14 | 4.2 | 449 |
| The same with huge pages | 4M | 60 | 26 | 13 | 2.4 | 276 |
| That with 64 MiB memtables | 4M | 77 | 30 | 8.3 | 15 | 1,799 |
| Tuned, with 256 MiB memtables and 128 MiB tables | 4M | 80 | 38 | 14 | 4.5 | 438 |
| Tuned, with 256 MiB memtables and a **full** cache of 256 MiB | 4M | 125 | 80 | 14 | 4.8 | 458 |
| Our own memtables of 512 MiB, 4 GiB cache | 4M | 44 | 21 | 3.2 | 2.5 | 234 |
| The same with 64 MiB tables and huge pages for the cache | 4M | 41 | 17 | 3.2 | 2.7 | 234 |
| **Our own memtables, and direct reads of tables, 64 MiB cache** | 4M | **35** | 13 | 2.9 | 2.8 | 234 |
| The same with 2 KiB blocks and one index level | 4M | 36 | 13 | 3.1 | 3.0 | 247 |
| The chosen design for longer, compacting at 10 sublevels | 14M | 38 | 13 | 3.0 | 5.1 | 501 |
| The same at 16 sublevels, before its first compaction | 14M | 36 | 14 | 3.2 | 3.1 | 290 |

The disk bytes omit the log. With reused memory, 32M payments took 35 µs and 821 bytes each. The buffering of files and
that reuse were not measured alone.

With `-replay.cache-bytes`, 3M payments took 45 µs at the 2 GiB of an 8 GB node, and 81 µs at 32 MiB, where most indexes
do not fit. The rows were in the page cache, so data beyond the memory is still unmeasured.

## What the profiles showed

**The wrong guess was that larger caches and memtables would do.** They remove most compactions, but a memtable of
512 MiB is a skip list that misses the CPU's cache at every level: 4.5 µs per insert and 8 µs per read. Huge pages
hardly helped, presumably because the host's pages are small.

**A full block cache is worse than a small one.** Pebble evicts with CLOCK-Pro. Uniform misses drive its share of cold
blocks to zero, and each eviction then walks much of a shard's list: about 55 µs per miss with shards of 8 MiB. By
reading the code, that grows with the shard. So the 4 GiB cache looked good only because it never filled, and the
manual's former advice of 2 GiB for a production node was harmful.

## Decisions

**Our own memtables.** A batch is appended as it is, and a hash table points to each key's newest record. For scans,
each batch is a sorted run, and a background goroutine merges 16 runs at a time. A flush merges the rest into tables
and ingests them, which is atomic. Small memtables, and those of large values, go through one Pebble batch instead,
since only its own flush writes blob files. A memtable starts at 32 MiB and doubles while it fills.

| Alternative | Why not |
|---|---|
| A write-back cache that a scan drains into Pebble | The first scan would wait for up to 512 MiB |
| One large Pebble batch for every flush | A second copy in Go's heap, which reads search until the flush ends |
| Blob files for small values | Not run. Reads are the cost, and it adds one to each |

**Direct reads of tables.** A point read probes each layer's filter in our own list of tables, and opens an iterator
only on the table that has the key. Indexes and filters are loaded when a table appears, and data blocks come from the
page cache each time. An absent key reads no file, so one seek for a payer and its ledger key is not needed. Depth
became almost free: 14 sublevels cost a read 0.7 µs more than 4. Pebble's `Get` remains for values in blob
files, and for tables that are not open yet.

No file format changed, so there is no migration, and a downgrade works.

**Sizes follow the machine.** A checkpoint flushes, so its interval grows with the memtable, up to 512 MiB and 64 MiB
per core. That is the price: a restart replays up to four times as much log.

**The start.** `pebble.Open` flushes an empty memtable, which schedules a compaction, and then waits for it. A
concurrency of zero during the start made Pebble divide by zero. Such compactions are now cancelled when they create
their first file. The pacer for small nodes stays: a thread with a low priority would hold one of Go's processors while
it is descheduled, and delay every garbage collection.

**Not done: caching rows as they are written.** It would serve the benchmark's payers from the load phase, until ledger
rows displaced them, and would change nothing after an hour of real traffic.

## On a cluster

`handoffdb bench payments --accounts 40000000` on an idle 32-core machine, one run each. The old build was not run beside
them; it had 1,310 payments per core-second over 150 s. The builds include other changes, such as blocks of outcomes.

| Run | Payments/s | Per core-second | Disk bytes, three nodes | Slowest ms |
|---|--:|--:|--:|--:|
| 180 s, verified | 46,513 | 3,803 | 7,712 | 940 |
| `--one-shot`, 30 s | 59,641 | 4,902 | 5,565 | 73 |
| `--load-fraction 0.9 --hot-payee-rate 20`, 50 s, without a compaction | 44,297 | 4,378 | 3,377 | 141 |
| **330 s, verified, with fewer compactions at once** | 48,299 | 3,994 | 6,828 | 558 |

In the first run, throughput fell from 50,000 to 28,000/s in the last 30 s, when compactions took 27% of the CPU. Pebble adds
a compaction for each GiB of debt, which the large levels always have, so presumably each node ran three. A second one now starts
at 15 sublevels. The last run's worst 30 s still had 37,000/s and a payment of 494 ms, which was not traced. Its profile had
14% in point reads, 8% in the apply, 6% in compactions and 3% in flushes. One-shot payments spend 23% in point reads,
since every replica reads the rows of an `Add`.

One run each, on the shared machine and before the change to compactions:

| `handoffdb bench ...` | `327380f` | After |
|---|---|---|
| `payments --accounts 40000000 --duration 70s` on 16 CPUs, per core-second | | 2,949 |
| Its load phase | 224 to 272 s, earlier | 100 s |
| `payments --server-cores 2 --accounts 3000000 --rate 4000 --hot-payee-rate 20 --duration 50s`: p99; slowest | 40 ms; 250 ms | 26 ms; 69 ms |
| `large-txn`: extra memory; slowest small commit | 170 MB with caches; 307 ms | 174 MB without; 456 ms |

The newer build has other changes too. In the first run, point reads took 18% of the CPU, the apply 9% and flushes 5%.
A node with 480 MB of log restarted in 1.5 s.

The kernel's `write_bytes` gave 12.5 KB per payment for three nodes, but it charges a whole page of 64 KiB for each sync
of 4 KiB. The benchmark therefore reports the nodes' own counts.

## Small disks

On a disk of 768 MiB, a compaction of over 200 MB ran out of space and was repeated every 2 s. The first guess was the
tables of 16 MiB, but with 2 MiB the first compaction still wrote 213 MB. One small table that spans all keys, such as a
new node's first, makes Pebble take all of level 0. Its depth is therefore limited to an eighth of the disk, and a partly
filled memtable keeps the previous tables' boundaries. On a large disk such a compaction can still exceed the reserve of 1 GiB.

## Deleted rows

Pebble compacts only full levels, and the larger levels made that worse. A job now samples every 16th deletion of each
new table, and counts the live rows between the samples. Where there are at most 64, and the range has 10,000 deletions
or 4 MiB, it compacts the range. Compacting every table with deletions, as on a full disk, would rewrite a whole level
for a few scattered ones.

After a million deletes of 400-byte rows, a node's tables fell from 328 MB to 1 MB within 8 s, and the scan for the
first row from 700 ms to 1.3 ms. A scan that passes many deletions now starts the job at once.

## Sizes and splits

Estimates now scale a table's share of blocks by its uncompressed bytes, from readers that are open anyway. Two
approximations each made a real cluster refuse a split, because the estimate was twice the truth. A block of 160
references to blob files charged a partition with its neighbours' values, and one large row in a memtable's sample
counted 90 times. Large rows are now counted exactly. The search for a split key skips a common prefix by bisection.
