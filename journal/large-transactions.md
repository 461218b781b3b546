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

## Space

Size of each node's engine directory in MiB, sampled every 10 s on an otherwise idle cluster:

| Event, with 500 MB uncommitted | Before | After | Within |
|---|--:|--:|--:|
| Rollback, beside 500 MB committed | 1,028–1,044 | 575–590 | 10 s of the benchmark's end |
| All nodes killed and restarted | 504 | 36–44 | 20 s |
| Client killed | 495 | 36–40 | 30 s |

A vanished client's locks expire after 10 s, and the range deletion is flushed 10 s later. Until a committed
transaction is fully promoted, its rows exist twice.
