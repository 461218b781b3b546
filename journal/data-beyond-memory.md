# Data of eight times the memory

## The experiment

Three nodes, each in a control group of 512 MiB that includes its page cache, with `--cache-size 128MiB`, the default for that memory. The data
was `bench payments --accounts 3300000 --old-ledger-rows 5` in 48 partitions: 4.2 GB per node after the load, and up to 6.1 GB later. That is 8 to 11 times the
memory. All runs had `--hot-payee-rate 20 --switch-interval 1s`, and began with an empty page cache.

It is a sixteenth of a node with 8 GiB, except that a memtable has its minimum of 32 MiB instead of 8. The nodes shared one disk, whose reads take about 0.2 ms.
Each run continued on the data and the compaction debt of the previous one.

## What broke

| Finding | Evidence | Change |
|---|---|---|
| A background read or sync kept its processor | [Its own page](bugs/disk-reads-hold-processors.md) | It releases the processor |
| Indexes and filters did not fit | Tables without them took 40% of the time of table lookups | Front-coded indexes: 1.2% of the data with the filters, instead of 1.9% |
| Each cold read grew its goroutine's stack twice | 3.7% of a profile | One growth at the start. It left the next profile's list |
| Compactions ran at an eighth of the cores, or else unpaced | The depth reached 19, and the threshold was 20 | The pace rises from a depth of 15 to 25 |

The first two alone, with one-core nodes at 7,000 payments/s for 20 s, in two alternating rounds on a shared machine:

| Build | p99, ms | Slowest, ms | p99 after a switch, ms | CPU µs | Reads of a node, thousands |
|---|---|---|---|---|---|
| 8d3b8301 | 313, 936 | 811, 1,528 | 268, 944 | 359, 345 | 412, 425 |
| Released processors | 39, 47 | 84, 122 | 30, 24 | 391, 374 | 418, 397 |
| And smaller indexes | 96, 21 | 158, 44 | 49, 16 | 344, 372 | 164, 146 |

The gradual pace has no gain of its own to show: in one pair of 90 s at 6,000 payments/s, neither build came near the threshold.

All changes together, alternately on a machine without other work, with one-core nodes. **Only the third pair was undisturbed:** the first had 5 to 30% steal time,
and the second 6 to 14% before and 1 to 3% after. These runs were not verified.

| Load | Measure | Before | After |
|---|---|---|---|
| 5,000 payments/s for 22 s | p99, ms | 114, 367, 2,968 | 198, 31, 22 |
| | Slowest, ms | 219, 1,221, 3,949 | 630, 123, 90 |
| Saturated for 15 s | Payments/s | 8,920, 10,130, 13,170 | 10,470, 11,900, 16,820 |
| | CPU µs | 299, 274, 208 | 247, 223, 157 |

## Steady compactions

One run each, with one-core nodes and all changes. No payment failed. The second run verified the balances and 5.4 million ledger rows, including those of the first.

| Run | Payments/s | p50; p99; slowest, ms | p99 after a switch | Depth of level 0 | A node's compactions | Memory |
|---|--:|---|--:|---|--:|--:|
| Saturated, 150 s | 15,300 | 28; 110; 1,068 | 115 | 15 to 19 throughout | 5.2 GB | 426 MB |
| 600 s, with the driver on the same two CPUs, and a kill after 400 s | 3,000 | 5; 52; 390 | 44 | 5 to 14 | 4.7 GB | 389 MB |

**A cold successor is no slower than its predecessor,** since uniform payers are cold on both. Around the kill and the node's return, the slowest payment took 219 ms.
Compactions wrote 2.3 and 2.6 KB per payment and replica, about five times its rows.

The payment of 1,068 ms was not traced. The second run had 18 seconds with a payment above 150 ms in its first eight minutes, and on both nodes that kept running, 0.08% of the log's syncs took over 100 ms.
Other work used that disk, so it is unknown how much of that the compactions cause.

## Wrong guesses, and what was not kept

- The front-coded index was expected to take a fifth. It takes 44%, because a separator between two ledger rows of one account has the whole key.
- The kernel's readahead was 8 MiB, so compactions were suspected of delaying point reads. With it off, and reads limited to 5,000/s and 125 MB/s, the p99 at 6,000 payments/s
  was 19 and 41 ms against 30 and 48, for 6 to 13% more CPU time. That is within the noise, so it stays on.
- Keeping all filters and dropping only indexes was not built. By calculation it reads more at 15 times the memory, since a payer and its ledger key share their index blocks.

## Open

- Beyond ten times the memory, the oldest tables again take three reads.
- At a low rate, five sixths of the log are padding, so a checkpoint flushes a nearly empty memtable. By calculation a node with 100 GB then rewrites a row 18 times,
  and 14 times with four times the log. The small memtables of this experiment hid that.
- A lookup of a stored outcome seeks every layer on the loop. The kill did not show it on this disk; one with reads of 1 ms may.
- A disk with slow reads, and more than 900 tables, were not run.
