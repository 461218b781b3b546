# CPU per saturated payment

## Problem

The standard payment reached 1.5 times PostgreSQL's payments per server core-second, and the target is 2. A profile of
three saturated nodes, at 250 µs per payment, had no dominant cost:

| Flush and compaction | Point reads | Protobuf | `Store.Flush` | Sockets | Scheduler | Log | Lock table |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 16% | 13% | 12% | 8% | 8% | 5% | 4% | 4% |

Figures are payments per server core-second from `handoffdb bench payments --cluster DIRECTORY`, with 512 clients and
three nodes pinned to 6 CPUs. Unless stated, runs lasted 8 s on a quiet 32-core AMD EPYC virtual machine, with two
clusters at a time on separate CPUs and one disk. One binary varied by up to 30% between runs: a run is cheaper while
the clients have not yet queued behind a hot payee. All runs of these comparisons are shown.

## Kept

| Change | Without | With | Gain |
|---|---|---|--:|
| Generated codecs (vtprotobuf); busy machine, simultaneous 6 s runs | 3,782, 4,028 | 3,973, 4,485 | 5-11% |
| Level 0 is compacted at 6 sublevels, not 2 | 4,826, 4,895, 4,768 | 5,151, 5,474, 5,526 | 7-16% |
| The same over 35 s | 3,889, 4,252, 4,508 | 4,242, 4,363, 4,787 | 3-9% |
| One batch of proposals in flight per partition, on a busy loop | 4,761, 4,893, 5,648 | 5,164, 5,260, 6,201 | 8-10% |
| 32 MiB memtables and a 96 MiB cache, not 16 and 64; 35 s | 4,022, 4,504, 4,388 | 4,615, 4,895, 4,859 | 9-15% |

Short runs overstate both changes to Pebble, because they postpone compactions beyond the run. Nothing longer than 35 s
was measured.

**Batching** first applied at any load. That gained no more at saturation, and cost latency and CPU at 5,000
payments/s. It now needs 8 unapplied proposals on the loop:

| Threshold, at 5,000 payments/s | p50 ms | p99 ms | Per core-second |
|---|---|---|---|
| No batching | 2.10, 1.94, 1.71 | 6.5, 5.6, 4.3 | 1,300, 1,347, 1,444 |
| 0 | 2.32, 2.23, 1.79 | 7.8, 7.4, 6.0 | 1,262, 1,280, 1,414 |
| 4 | 2.23, 2.26, 1.94 | 7.0, 7.2, 5.7 | 1,283, 1,270, 1,351 |
| **8** | 2.06, 1.96, 1.78 | 8.0, 6.7, 4.9 | 1,305, 1,341, 1,395 |

**The larger memtable** costs memory. A saturated node has 245 MB instead of 212. Four 500 MB transactions added 139 to
153 MB instead of 107 to 128, of the 256 allowed. On the busy machine, their slowest small commit took 111, 79 and
115 ms, against 56, 318 and 67 ms.

## Rejected

The reference for the first seven rows is 5,151, 5,474 and 5,526, with only the codecs and the level 0 change.

| Attempt | Result | Reason |
|---|---|---|
| A 32 MiB row cache (commit 00cf605) | 5,564, 5,535, 5,614 | 2% at the median. Point reads kept their 13% of the profile, probably because the ledger key's miss then loads the blocks that the account's read had loaded. Adopted after longer runs; see [engine.md](engine.md) |
| That cache, and bottom-level filters for misses | 5,387, 5,486, 5,500 | No gain |
| Profile-guided optimization | 5,577, 5,360, 5,406 | No gain |
| One event loop instead of three | 5,620, 5,244, 5,397 | No gain, and 13% less throughput |
| At most one turn per millisecond | 5,773, 5,731, 5,628 | Gains less than batching, and delays reads too |
| One log write in flight per loop | 5,934, 5,815, 5,726 | One batch per partition gave 6,139, 6,079 and 5,915 |
| No block compression | 5,097, 6,022, 5,628 | Within the noise, and costs disk space |
| A hash table in front of the lock table's B-tree | 4,738, 5,160, 5,423 against 4,676, 5,059, 5,348 | Under 2% |
| A table of recent outcomes, to skip a new context's lookup | 3,993, 4,244 against 3,973, 4,485 (busy machine) | A wrong guess: with one client process, that lookup is below 0.5% of the profile already |

## Total

The gains do not add up: the median of three alternating runs rose by 18%.

| | Before | After |
|---|---|---|
| Saturated, 10 s, one cluster at a time | 4,609, 5,121, 5,007 | 5,608, 5,921, 7,314 |
| `--rate 750`, 150 partitions | 425, 459, 477 | 448, 454, 505 |
| Median switch pause at 10,000 payments/s, ms | 6.7, 4.7, 5.2 | 5.2, 4.5, 5.0 |
| `bench storm` on the busy machine: drain, ms | 565, 631, 625 | 602, 627, 569 |
| Its longest pause, ms | 22, 45, 27 | 28, 26, 26 |

Two runs of `peers` with 6 server CPUs, on the busy machine:

| Load average | HandoffDB at 128, 256 and 512 clients | PostgreSQL's best | Ratio of the best |
|---|---|--:|--:|
| 12-17 | 5,861, 6,363, 4,217 | 2,411 | 2.6 |
| 12-20 | 3,685, 4,079, 4,603 | 1,661 | 2.8 |

The earlier ratio of 1.5 was measured at a load average of 50 and before early lock release, so the changes above explain
only part of the difference. The largest remaining costs are system calls and scheduling, point reads, `Store.Flush` and
allocation.

## `2dea09b` against `d874c66`

Alternating on an idle 32-core machine, in payments per server core-second:

| Workload | `2dea09b` | `d874c66` |
|---|---|---|
| Saturated | 3,873, 4,146, 4,195 | 4,239, 4,261, 4,273 |
| Its p99, ms | 42, 38, 36 | 31, 29, 29 |
| `--cross-partition 1` | 3,003, 3,072, 3,083 | 2,846, 2,933, 2,598 |
| Its p99, ms | 81, 83, 77 | 56, 44, 55 |
| `--rate 750 --partitions 150` | 417, 405, 403 | 390, 446, 449 |

Cross-partition payments lost 7% at the median and gained in the tail; the direct vote is the likely cause of both.

The other benchmarks of `d874c66` met a contended host, with up to 1,200 s of CPU wait in a 154 s run. There
`double-switch --kill` failed 4,991, 431 and 1,287 payments, for the reasons in `overload.md`. Two rounds of
`f49fcfd` on a quieter machine gave 58 and 62 ms for `double-switch`, 57 and 80 ms for the slowest small commit beside four large
transactions, and 116 and 125% under overload.

## `00b4770` against `2526d38`

Alternating on an idle 32-core machine, in runs of 10 s. Only the drain changed beyond the noise.

| | `00b4770` | `2526d38` |
|---|---|---|
| Saturated, per core-second | 4,084, 4,052, 4,151 | 4,251, 4,058, 4,227 |
| `--cross-partition 1` | 2,905, 2,887, 2,879 | 2,937, 2,852, 2,904 |
| `--rate 750 --partitions 150` | 414, 432, 422 | 442, 398, 450 |
| Switch pause p99, ms | 5.8, 5.3, 4.8 | 5.1, 6.4, 4.1 |
| Storm: drain, ms | 484, 469, 469 | 419, 409, 390 |
| Its slowest commit, ms | 37, 27, 28 | 37, 50, 41 |
| Idle with 1,000 replicas, % of a core | 2.1 to 2.5 | 2.2 to 2.5 |

Three figures of `2526d38` were worse than earlier ones:

- The idle cost was once 1.3 to 1.4%. This measurement began 4 s after the start, and both builds show it.
  After 40 s, 1,000 replicas still took 2.2 to 2.3%, and 150 took 1.6%. The size estimates of the replicas are the only
  part of a profile that grows with their number.
- With 6 million accounts and a 64 MiB cache, saturation was 10,591, 10,223 and 9,430 payments/s directly after loading,
  against 24,800 to 30,100 in `engine.md`. The memtables had taken the whole cache; see there.
- `bench overload --duration 4s` gave ratios of 0.049, 1.06 and 0.54, and `00b4770` was not run beside it. See
  `overload.md`.
