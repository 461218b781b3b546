# The storage engine

Pebble v2.1.7, measured with `GOMAXPROCS=4` on a shared 32-core AMD EPYC virtual machine with ext4. All data
was in the operating system's page cache. Figures without a range are from one run.

[storage-cost.md](storage-cost.md) has since replaced the memtables, the point reads and the advice on `--cache-size`.
[cold-reads.md](cold-reads.md) has replaced the detector of disk reads.

## Problem

Event loops call `Get` and `Batch.Commit`, so neither may stall, even during a snapshot ingestion or a 500 MB
transaction. That transaction may add only 256 MB of memory. Half of the point reads are misses.

## Point reads

Pebble's `Get` ignores the bottom level's bloom filters. The alternative is a new iterator with
`UseL6Filters` for each read; a reused iterator would not see later writes. CPU µs per read of 100-byte rows
with scattered keys, over three alternating runs:

| Rows, cache | Method | Random hit | Recent hit | Miss |
|---|---|--:|--:|--:|
| 1M, 256 MiB | `Get` | 8.9–16.9 | 2.0–2.7 | 9.0–10.1 |
| | iterator | 9.0–11.4 | 6.2–7.7 | 5.4–7.1 |
| 1M, 96 MiB | `Get` | 15.1–15.9 | 1.6–2.1 | 8.2–11.3 |
| | iterator | 16.1–18.4 | 7.4–7.5 | 6.5–7.7 |
| 3M, 128 MiB | `Get` | 14.1–21.9 | 2.3–3.3 | 15.1–21.1 |
| | iterator | 18.0–21.9 | 6.3–7.3 | 5.2–7.3 |
| 3M, 34 MiB (filters do not fit) | `Get` | 16.7–17.7 | 2.2–3.2 | 15.2–16.2 |
| | iterator | 39.0–49.5 | 23.5–26.9 | 23.8–26.0 |

The iterator (commit f9d0cbd) makes misses up to three times cheaper. But it triples the cost of recent keys,
and is slower everywhere once filters are evicted, because each read then loads a whole filter. **`Get` stays.**
Measure again with data larger than memory, where each avoided block is a disk read.

## The value cache

In the second half of an 18 s run of saturated payments, `Get` took 25% of the CPU. Ledger rows lie between the accounts,
so the accounts spread over more blocks than the block cache holds: two memtables leave it 32 of its 96 MiB. The engine
now keeps recently read values of up to 1 KiB in a ring buffer of 24 MiB. [cpu.md](cpu.md) rejected such a cache after
runs of 8 s, in which it is probably still cold and the ledger small.

`handoffdb bench payments` on a quiet 32-core machine, three alternating runs each:

| Run | Variant | Payments per core-second | Payments/s | p99 ms | Resident MB |
|---|---|---|---|---|---|
| 15 s | No value cache | 3,710, 3,652, 3,741 | 40,800–42,200 | 36–37 | 253–254 |
| | **Value cache** | 3,972, 3,978, 3,987 | 43,100–44,400 | 30–33 | 271–272 |
| 20 s | No value cache | 3,561, 3,631, 3,467 | 39,400–42,100 | 37–38 | 254–256 |
| | 16 MiB memtables, 80 MiB cache | 3,360, 3,436, 3,316 | 36,200–42,300 | 36–39 | 239–241 |
| | 256 KiB index blocks, 8 MiB tables in level 0 | 3,658, 3,538, 3,619 | 38,700–41,900 | 36–38 | 258–260 |
| | Those, and a prototype of the cache in Go's heap | 4,092, 3,933, 4,086 | 50,600–54,200 | 27–29 | 316–322 |

The cache gains 7% while the accounts fit in it; larger data sets were not measured. The prototype gained more. Its 30 MiB
were in the heaps of the nodes and of the driver, so rarer garbage collections are a likely but untested reason. It cost
64 MB.

A screening with four clusters at once was too noisy to rank small effects: one variant gave both 2,800 and 4,200. In
profiles, a larger block cache, 2 KiB blocks and no compression each left the share of `Get` within two points of 19%.
With the value cache it was 15%, and 16% with bottom-level filters too. What remains is mostly the miss on the ledger key and the memtable's
skip list, which takes about 13% for inserts and seeks.

## A 500 MB write

Incompressible values with scattered keys, in 1 MiB batches at 100 MB/s, backing off on `IsBacklogged`.

| Values | Value separation | CPU s | Write amplification | Peak resident MB |
|---|---|--:|--:|--:|
| 64 KiB | off | 9.2 | 5.5 | 90 |
| 64 KiB | reference depth 10 | 6.6–7.3 | 4.4–4.5 | 89–92 |
| 64 KiB | **reference depth 100** | 4.3–4.6 | 3.0 | 86–87 |
| 1 KiB | below the threshold | 18–21 | 4.9–5.3 | 105–120 |

With 1 KiB values the writer backed off for 1.4–2.2 s and took 5.4–6.5 s. Without pacing, 64 KiB values took
2.6 s and 134 MB at depth 10.

A concurrent small batch plus a read had a p99 of 0.7–1.1 ms beside 64 KiB values, and 2.7–3.3 ms beside
1 KiB values. In the two profiled runs, its blocked time was spent waiting for the bulk batch ahead of it in
Pebble's commit pipeline. The maximum was 3–24 ms in most runs, but 52–91 ms in five of fifteen. Those outliers
did not recur under the profiler and are unexplained.

**The wrong guess was that memtables decide the memory.** Reading the data back, as committing it does, fills
the block cache, and Pebble's iterators cannot bypass it:

| Cache | Peak resident MB after one scan |
|---|--:|
| 256 MiB | 354–470 |
| 96 MiB | 241–289 |
| **64 MiB** | 114–200 |

So the default was 64 MiB (96 since the larger memtable of [cpu.md](cpu.md)), although a random hit that misses the cache costs about 15 µs instead of 9. Most of the
excess over the cache's size was later traced to glibc: see [large-transactions.md](large-transactions.md).

## Data ten times the cache

`handoffdb bench payments` with 6 million accounts, 637 MiB per node, in runs of 6 s on a quiet 32-core machine.
"Successor" is the p99 of the payments that arrive in the 100 ms after a switch, at 5,000 payments/s. For "on disk", a
loop evicted the tables from the operating system's page cache every 200 ms.

| Rows | Cache | Saturated payments/s | p99 ms | Successor p99 ms | Pause p99 ms |
|---|--:|--:|--:|--:|--:|
| 100,000 accounts, for comparison | 64 MiB | 43,000 | 4.7 | 4.5 | 4.1 |
| In the page cache | 1 GiB | 31,300–35,500 | 6.8 | 7.3 | 6.4 |
| In the page cache | 64 MiB | 24,800–30,100 | 5.7–5.8 | 5.4–5.8 | 5.7–6.9 |
| On disk, read by the loop | 64 MiB | 11,200–12,000 | 14–20 | 20–34 | 15–19 |
| **On disk, prefetched** | 64 MiB | 16,100–17,100 | 8.8–9.2 | 9.6–10.6 | 7.3–8.0 |

A cold block cache does not matter: a successor has the recently written rows in its memtables, and the other rows are
cold on the old leader too. The gap was the disk, because one read on an event loop delays all its partitions. While
more than 3% of point reads wait for the disk, a request's rows are now read in the background before it reaches the
loop. Each row is then read twice, which cost 5–18% of the payments per core-second.

The first detector timed `Get`, and was used for the table. Reads from the page cache also exceeded its 100 µs, and the
runs with it had 24,800–28,600 payments/s against 30,100 without. The engine now times the file reads. On a busy
machine, rows in the page cache then gave 27,100–33,600/s against 32,500–33,200/s without prefetching, which is within
the noise there. Rows on disk gave 10,100–11,800/s against 6,700–7,200/s, and a successor p99 of 23–30 ms against
96–1,110 ms.

**The memtables took the whole cache.** After the memtable was doubled to 32 MiB, the same benchmark fell to 9,400–10,600
payments/s. The first guess was compactions left from the load. But Pebble deducts two memtables from its cache, so
64 MiB left nothing, and every read loaded its filter and index. A restart hid this, because memtables start small.
Directly after the load, on 8 CPUs that the driver shared, in two runs each:

| `--cache-size`, with the memtables | Left for blocks | Payments/s | Per core-second | `Get` in one profile | Compactions in it |
|---|--:|---|---|--:|--:|
| 64 MiB | 0 | 8,369, 5,484 | 1,658, 1,106 | 53% | None |
| 96 MiB, the former default | 32 MiB | 9,897, 10,543 | 1,746, 1,775 | 17% | 27% |
| 128 MiB | 64 MiB | 11,006, 8,348 | 1,990, 1,502 | 12% | 33% |

So the compactions matter too. `--cache-size` now excludes the memtables, and its default of 64 MiB equals the last row.

**What operators should set.** While the page cache holds the rows, a cache that holds them too is worth about a fifth
of the saturated throughput and no latency. What must fit are the filters and indexes, or each read loads a filter of
up to 150 KB. By calculation, not measurement, they take about 0.5 GB for 33 GB of small rows, so such a node should
have `--cache-size 2GiB` and leave its remaining memory to the page cache. A scan fills the cache, so plan for all of it
to be resident, or twice that in a build without cgo.

## Long runs

`handoffdb bench payments --switch-interval 1s --series-interval 1m` on a busy machine, with `--retention 2m` and a
backup every few minutes. Both runs were verified, with no failed payment and no abort.

| Allocator | Run | p99 ms of a minute | Resident MB, minute 5 to the end | Log MiB from minute 2 |
|---|---|--:|--:|--:|
| glibc's defaults | 30 min at 2,000/s | 6–22, and 42 in the first | 257 to 336 | 225 |
| One arena | 13 min at 4,000/s | 6–23 | 211 to 219 | 225 |

Latency showed no trend, and outcomes and undo records were purged throughout. The first run's memory grew in steps of
about 16 MB, the size of a memtable, while Go's heap stayed small. The second had no steps, but grew by 1 MB per minute
while the ledger grew by 55 MiB per minute. That remainder is not attributed.

## Ingestion

An ingestion takes a sequence number, and all later batches wait until it is applied. If it overlaps a
memtable, that wait includes the flush. Slowest concurrent small batch, over three alternating runs:

| | Slowest batch |
|---|--:|
| Ingest directly | 105–125 ms |
| **Flush, then ingest** | 0.27–0.38 ms |

The flush is needed anyway, to make earlier batches durable first. A batch that writes inside the ingested
spans between the flush and the ingestion brings the long wait back.

## Backlog

Pebble has no event for a queued memtable, and a stalled flush emits no events at all. So the engine counts the
bytes committed since the running flush began. The depth of level 0 is read from the metrics after each flush,
compaction and ingestion. Pebble's own stall limits are far above both thresholds.

## Traps found by the conformance test

- Pebble accepts an empty key and panics later, while flushing it. Both engines reject it at the write.
- Under the race detector, Pebble panics on a seek to an empty bound. An empty start becomes the key `0x00`.

## The in-memory engine

A snapshot is a copy-on-write clone. The engine keeps the flushed tree and the list of later batches, and a
crash replays a prefix of them, so a commit clones nothing. `NewMemory` takes 0.8 µs.

## Shards of the block cache

With the retained log and flow control in place, a rolling restart with 40 million accounts on an
idle 32-core machine still shed 267,657 and 685,871 payments in two runs, mostly during the
absences. The two remaining nodes then used 6.4 to 8.2 cores, against 11 in an absence that went well, so
they were waiting. The first guesses, from contended runs, had been point reads and the machine's
other load. Stack dumps showed three of four loops in `shard.getWithMaybeReadEntry`, behind a
fourth in `runHandCold`, which was 11% of the profile. Pebble gives a cache four shards per core,
but four in all if a shard would be below 4 MiB. Our 128 MiB reached that at nine cores.

| Option | Verdict |
|---|---|
| A default of 16 MiB per core | Not run. It would shard, but a large transaction fills the cache, which breaks its memory target |
| Lower `GOMAXPROCS` while the cache is created | Not run. It changes the whole process to steer one constructor |
| Create the larger cache, and reserve the surplus | Chosen. The same memory in 128 shards |

| `rolling-upgrade`, 40 million accounts, 60% of capacity | Capacity per second | Failed | Slowest |
|---|---|---|---|
| Four shards | 17,908; 19,038; 18,447 (interrupted) | 267,657; 685,871 | 16.8 s; 13.8 s |
| 128 shards | 27,262; 33,530; 35,065 | 0; 0; 0 | 1.1 s; 2.1 s; 2.5 s |

The runs did not alternate, and other work ran on the machine during the first capacity measurement. The
newer build also has one fix to the return of send credit. `runHandCold` fell to 5%. Nodes with at most
eight cores had enough shards before. A shard must hold several filters, so the default size
grows beyond 32 cores; that was not measured.
