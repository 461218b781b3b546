# Large transactions: memory and small commits

Measured with `handoffdb bench large-txn`, on a quiet 32-core AMD EPYC virtual machine unless stated. Each figure is
one run.

## Problem

A node may add 256 MB, and small commits on the partition must stay under 100 ms. With a 256 MiB cache, one transaction
added 544 MB. With 64 MiB it added 243 MB, but four added 564 MB, and small commits took up to 293 ms.

## Memory: the allocator

The suspects were queued memtables on unpaced followers, and retained log entries. But Go's live heap was under 25 MB,
and the resident set rose by 150 MB while a scan filled a cache of 64 MiB. With cgo, Pebble allocates blocks and
memtables with `malloc`. glibc keeps an arena per thread, goroutines move between threads, and so each arena grows.
After the first freed memtable, glibc also stops unmapping allocations of that size.

| Four transactions, busy machine | MB each | Extra memory MB |
|---|--:|--:|
| glibc's defaults | 300 | 248 |
| **One arena, and `mmap` from 1 MiB** | 200 | 105 |
| Without cgo: the cache is in Go's heap | 200 | 192 |

At the full size on the quiet machine, with the smaller pages below, 564 MB became 126 MB. The engine sets both options
itself.

## Small commits: scan pages

The suspects were range deletions and stalls in the engine. Timing every turn, sync, batch and read showed few above
40 ms: 3 syncs and 2 batches in 90 s. The delay was an accumulation. Four scans put four 1 MiB pages into each turn, a
payment needs several turns, and the busiest payee's queue multiplies its lock time. A page now ends at 256 KiB.

| Four transactions | `read` phase s | p99 ms | Maximum ms |
|---|--:|--:|--:|
| 1 MiB | 8.3 | 118 | 201 |
| **256 KiB** | 6.2 | 25 | 52 |

The second run also had the allocator's options. In it, the slowest commit of `write` fell from 225 to 71 ms, and that
of `second write` from 293 to 103 ms. A commit of 1,050 ms, seen once on a busy machine, did not recur, so followers
remain paced only by their log position.

## Result

| Transactions | Machine | MB/s | Extra memory MB | Slowest small commit ms | Longest pause ms |
|--:|---|--:|--:|--:|--:|
| 1 | Host contended | 56 | 87 | 68 | 8.3 |
| 1 | Busy | 71 | 84 | 50 | 8.6 |
| 4 | Quiet | 103 | 122 | 81 | 11.8 |
| 4 | Busy | 102 | 134 | 378 | 6.6 |

With four transactions the margin to 100 ms is thin: one of the two quiet runs missed it by 3 ms.

## Small commits: bulk entries in flight

With 32 MiB memtables, four transactions gave a slowest small commit of 116–209 ms. Timing every turn, sync and batch
around a commit of 265 ms showed no slow sync and no single stall. All three nodes ran turns of 10–22 ms back to back,
with batches that took 5–7 ms per 512 KiB. A payment needs several turns, and waits for the earlier payments of its payee.

The trigger is memory that the virtual machine has never touched. On a fresh machine the first run reached 436 ms, and
the same binary a few runs later 40 ms. Flushes then take twice as long, so memtables queue. The inferred next step is
that Pebble maps a new memtable, whose page faults land on the event loop. The slow loop then finds an entry of every
transaction in each turn. To repeat the condition, each run below was followed by `fallocate` of a file in `/dev/shm` as
large as its data, which occupies the touched memory.

| 4 × 200 MB, two or three runs | Slowest commit while writing, ms | MB/s |
|---|---|---|
| Unchanged | 173, 163 | 95, 99 |
| A burst of 2 ms instead of 10 | 197, 141 | 96, 93 |
| Backlogged at 85% of a memtable | 187, 149 | 96, 90 |
| 16 MiB memtables and a 64 MiB cache | 94, 77 | 101, 101 |
| **One spill or promotion in flight per partition** | 59, 53, 78 | 94, 92, 92 |
| That, with 16 MiB memtables and an 80 MiB cache | 51, 45, 68 | 97, 96, 85 |

The last two rows had one more outlier each, of 124 and 130 ms outside the write phases, while the host was contended.
So the larger memtable did cause the regression, but the smaller one costs 4–6% of the payments per core-second and
leaves the length of a turn proportional to the number of transactions. The limit bounds it. At the full size, alternately:

| 4 × 500 MB | Slowest small commit ms | Worst p99 of a write phase ms | MB/s | Extra memory MB |
|---|---|---|---|---|
| Before | 184, 169, 183 | 59, 55, 66 | 100, 98, 97 | 175, 184, 195 |
| After | 62, 80, **175** | 23, 25, 31 | 94, 92, 93 | 188, 178, 175 |

The third run missed the target, and is unexplained. It was also slow in `read` (89 ms) and `rollback` (99 ms), where the
limit has little to act on. The limit costs 5% of the write rate, and concurrent transactions on one partition now share
one entry per replication round.

A single transaction wrote 65 MB/s with the limit, against 71 and 69 without, and its slowest small commit took 41 ms
against 38 and 35. The host was heavily contended in the other three runs: 36 and 49 MB/s with the limit, and 44 without.

## Small commits: lock queues on a slow network

On two-core machines with a round trip of 3 ms, the slowest small commit took up to 6.8 s, and in a reproduction 11.7 s.
No node was short of CPU, and the median stayed below 35 ms. One entry of 512 KiB takes 15 to 35 ms to replicate there,
one is always in flight, and payments follow it in the log. The busiest payee is read for update 59 times a second, so
its queue grows without bound once a payment holds its lock for 17 ms.

A lower fixed rate would slow down every large transaction, and still be wrong for another network. Smaller entries
would shorten the wait, but not help against scan pages or promotions. Neither was built. The node instead watches the
harm itself: a lock granted after 25 ms, with more waiters behind it. For the next 100 ms, spills, cleanup and large
pages share 2 MiB/s. A wait alone is no signal, or writers that wait for the large transaction would slow it down.
Snapshots of replicas and background copies are exempt, since redundancy and drains depend on them.

`bench large-txn --size-mb 250`, alternating on each of two clusters of three machines:

| Build | Slowest small commit, ms | p99 in `write`, ms | MB/s in `write` |
|---|---|---|---|
| Before | 162, 564, 227; 272, 100, 171 | 57, 99, 78; 63, 41, 62 | 24, 21, 21; 16, 21, 18 |
| **Throttled** | 117, 84, 77; 97, 107, 105 | 34, 44, 33; 50, 30, 42 | 20, 12, 23; 9, 18, 13 |

The throttle cannot rescue a machine that is too slow without any bulk work. The second cluster first had a machine
whose host took 35 to 50% of its CPU time. Whenever that one led, the queue grew although the write had fallen to under
2 MB/s, and the slowest commits were 17 s and 5.8 s. The 11.7 s before the change came from that cluster too, so the
multi-second figures are mostly that machine's. It was replaced before the table's runs.

It also does not help the loaded storm of `handoff.md`, although it delayed pages there for 9 to 243 s per node, summed
over all scans. Those machines stayed as busy, at 2.5 to 2.7 ms of CPU per payment with either build. In four
alternating pairs on 12 machines, all 60,000 transactions survived:

| Build | Drain, s | Slowest commit of the storm's driver, ms | Slowest payment of the other driver, ms |
|---|---|---|---|
| Before | 1.9, 1.3, 0.7, 0.9 | 635, 439, 199, 220 | 1,634, 542, 1,480, 1,550 |
| Throttled | 0.9, 0.7, 0.6, 1.9 | 282, 396, 236, 778 | 1,401, 919, 1,476, 853 |

In each row, one of the payments above a second came while the storm opened its transactions, long before the drain.

## Space

Size of each node's engine directory in MiB, sampled every 10 s on an otherwise idle cluster:

| Event, with 500 MB uncommitted | Before | After | Within |
|---|--:|--:|--:|
| Rollback, beside 500 MB committed | 1,028–1,044 | 575–590 | 10 s of the benchmark's end |
| All nodes killed and restarted | 504 | 36–44 | 20 s |
| Client killed | 495 | 36–40 | 30 s |

A vanished client's locks expire after 10 s, and the range deletion is flushed 10 s later. Until a committed
transaction is fully promoted, its rows exist twice.
