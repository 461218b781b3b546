# Write amplification on nodes with few cores

## Problem

Pacing hides the cost of compactions in short runs: they take an eighth of the cores, and their debt grows. Pebble spends about 1 µs on
each row that it rewrites, of which 15% is compression, and a payment writes ten rows on three replicas. One more rewrite thus costs 10 µs.

Writes are scattered, so a compaction of level 0 rewrites all that lies below it. The amplification follows from the ratio of the data to
the capacity of level 0, which is ten flushes. On two cores a memtable had 128 MiB, and a checkpoint flushed it after 128 MiB of log,
when it was about half full. By calculation, 40 million accounts are then rewritten about 7.7 times, and 4.5 times with 512 MiB.

## Measurements

`internal/harness/replay` at a quarter of the full size: 10 million accounts and 6 million payments on two cores, without pacing, and with
a backlog limit of 1.2 times the depth. One run each, at the same time. Figures are per payment on one replica.

| Memtable, depth of level 0, next level | CPU µs | Compactions | Flushes | Table lookups | Disk bytes | Debt at the end, MiB |
|---|--:|--:|--:|--:|--:|--:|
| 32 MiB, 10, as large | 33.0 | 12.2 | 2.8 | 4.0 | 1,504 | 993 |
| 64 MiB, 16, twice as large | 26.8 | 7.2 | 2.6 | 4.3 | 926 | 2,246 |

`bench payments --accounts 6000000 --partitions 150 --server-cores 1 --hot-payee-rate 20 --duration 170s` on five CPUs of a shared machine, one run each:

| Memtable | CPU µs | In the last minute | Payments/s | Slowest, ms | Disk bytes | Memory, MB |
|---|--:|--:|--:|--:|--:|--:|
| 64 MiB | 182 | 185 to 188 | 12,499 | 377 | 6,555 | 594 |
| 256 MiB | 162 | 144 to 163 | 15,698 | 461 | 5,339 | 986 |

The driver, which did not change, cost 73 and 68 µs, so part of the difference is the machine's. Neither run is a steady state. An
earlier run with 256 MiB, at a load average of 170, had a slowest payment of 1.3 s, which was not traced and had no control.

## Decision

A memtable may take 256 MiB per core instead of 64, up to 512 as before. [resident-rows.md](resident-rows.md) had removed the same
change, together with the loaded ranges and after runs of 60 s, in which paced compactions cost the same with either size.

The price is the start after a crash. With 512 MiB of log, a node with two cores was ready after 4.0 s, and its memory peaked at 1.2 GB.
Larger nodes already paid that, since one goroutine replays the log. Only a `--cache-size` of 8 GiB allows that size.

The depth stays at ten. A further sublevel costs a point read little, but each scan one more block.

## The tail around a flush

A series of seconds showed slowest payments of 300 to 450 ms, at half the throughput, every 30 s, while a separate probe's syncs stayed
below 100 ms. The flush was paced, but not the update of the value cache after it, nor the merge of a memtable's runs. Both grow with the memtable, and
on one core each took 10 ms whenever the loop yielded. They now pause as a flush does. Saturated for 110 s, with 1.5 million accounts and one core per node:

| Build | p99, ms | Slowest, ms | Seconds with a payment above 230 ms |
|---|--:|--:|--:|
| Unpaced | 100 | 437 | 13 |
| Paced | 77 | 278 | 6 |
| Paced, without the exception for many runs, at 6% steal | 88 | 338 | 9 |

## Total

With 6 million accounts, freshly loaded, for 120 s and before that pacing, one verified run each: 702112f took 223 µs with a slowest payment of 736 ms,
and this build 144 µs with one of 1,048 ms, which was not traced. That is 1.5 times the payments per core-second, and the target is 2.5. Full size was not run.
