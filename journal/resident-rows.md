# Resident rows and one filter per key range

## Problem

With 150 partitions, point reads were a third of a node's storage CPU. Payers are uniform, so a cache that only
reads fill stays cold for most of a run. Its slots collided, and any ingestion or range deletion of rows dropped all rows.
An absent key, such as a new ledger row, probed one Bloom filter per layer: 9 of the 31 s spent in table lookups.

## Design

One in 512 table lookups asks a background scan to load the ranges around its key, 32,768 rows each. A load puts
small values into the value cache, and all keys into one filter with room for three times as many. Flushes update
both. A full filter is dropped, and later misses load its range again. These constants are estimates, and were not varied.

| Alternative, none of them run | Why not |
|---|---|
| Load every row at the start | Followers read few rows, and data may exceed the memory |
| One filter for the whole database | It cannot grow, and needs a scan of everything |
| Cache the other rows of a block that was read | Each needs a probe of all newer layers, and absent keys gain nothing |

## Measurements

`go test ./internal/harness/replay -bench . -benchtime 6000000x -replay.accounts 10000000` on two cores of a shared
machine, one profiled run each. Figures are per payment on one replica, from a cold cache, with about 2.7 µs for the
generator and without the log. The runs end in the first compactions of level 0, so **none is a steady state**.

| Build | CPU µs | Disk bytes | Debt at the end, MiB |
|---|--:|--:|--:|
| Before | 19.6 | 549 | 2,365 |
| Loaded ranges | 16.7 | 583 | 2,381 |
| Those, and memtables of 512 MiB instead of 128 | 15.2 | 302 | 2,790 |

Larger memtables partly postpone compactions, as the debt shows. They also make a restart after a crash replay up to four
times as much log on one or two cores, which was not timed. Removing the limit of three compactions was not measured.

**The wrong guess was that background jobs can yield every 100 µs.** Both new builds above called `runtime.Gosched` after
512 rows. In the first, table lookups fell only from 31 to 15 s, and the loader got 4 s of CPU in 52 s. The likely cause is
that each yield waits for a busy loop's whole time slice. A flush must not starve like that, so flushes do not yield, and a
load yields after 4,096 rows.

## Removed after the cluster runs

Commits d1c61a72 (loaded ranges) and c9d43681 (larger memtables) are reverted. With `bench payments --accounts 6000000 --partitions 150 --server-cores 1 --hot-payee-rate 20 --duration 60s`, one run each on a busy machine:

| Build | CPU per payment, µs | p99, ms | Slowest, ms | Memory, MB | Disk bytes per payment |
|---|--:|--:|--:|--:|--:|
| Before both | 200 | 100 | 302 | 431 | 6,919 |
| With both | 199 | 130 | 1,783 | 1,473 | 6,916 |
| With both, switches and concurrent builds | 222 | 254 | 5,382 | 1,392 | 7,433 |

The cause of the tail is unknown. Flushes and ingestions wait for `rowCache.mutex`, which a load holds across disk reads. Full size on an idle machine was not run, and may still show a gain.
