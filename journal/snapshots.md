# Streaming snapshots

A wiped node was rebuilt at 25 MB/s, and payments suffered meanwhile ([absence](absence.md)). The
goal was 200 MB/s with a p99 within twice the control. **The rate is about four times what it was,
but at 60% of capacity the goal is not reached.**

## Causes

| Cause | Change |
|---|---|
| One chunk of 256 KiB per round trip | The receiver grants up to eight chunks beyond those that it has staged |
| The sender's loop read every row, and the receiver's loop built the tables and synced them | Background jobs do both |
| Three allocations per row on each side | A chunk is `bytes` in `PeerMessage`, and is encoded and decoded in place. The wire format is unchanged |
| The bulk pacer allowed 100 MiB/s per sender | It no longer applies. The loop starts one read at a time, so long turns slow the copy |
| Two senders offered eight snapshots for four slots, and an ignored offer cost 500 ms | Eight slots, which share two jobs per loop |
| A staged table covered several spans, so it overlapped the keys of other partitions | Each span has its own tables. I found this by reading the code, and did not measure it |
| One `write` per 4 KiB block took 40% of the staging CPU | A buffer of 256 KiB: from 147 and 151 MB/s to 195 and 204 MB/s for one stream |

Only the last was measured alone (`BenchmarkSnapshot`, which reads at 720 to 920 MB/s). In the
simulator, 108 chunks over a round trip of 40 ms took 4.5 s before, and now take under 1 s.

## Decisions

**Rows, not tables.** Sending tables would save most CPU on both sides. It needs a cut of each level
at the partition's bounds, blob files, and a second implementation for version 1. It was not built.
Rows cost a sender about 4.7 ms per MB, of which 40% is loading blocks through the cache.

**Only the missing chunk is repeated.** Repeating the whole window after a timeout would flood a
slow link with duplicates, which then cause the next timeout. The receiver keeps chunks that arrive
early, and each lost one costs 300 ms, as before. A broken connection can thus cost eight times that.

**Older transfers stage first.** With equal shares, all eight ended together, and staging stopped for
130 to 200 ms of installations and new offers. Reads keep equal shares, since a starved receiver
gives up. When the senders are the limit, transfers therefore still end in groups.

**One read per loop.** Two reached 79 and 115 MB/s against 86 MB/s at 8,000 payments/s on two cores,
with p99s of 6.6 s and 254 ms against 322 ms. That is within the noise, and two reads can take
both cores from the loop.

## Figures

All runs verified their data. **The 32-core machine was shared, at load averages of 23 to 120,** and the
capacity varied from 5,400 to 15,900 payments/s. Before is commit 17f0b1c. The command was

```sh
handoffdb bench rolling-upgrade --wipe --absence 0s --rounds 1 --accounts 4000000 --round-trip 2ms
```

Each cell has the MB/s of a run, and its p99 during the return relative to its control.

| Cores | Load | Before | After |
|---|---|---|---|
| 2 | 4,000/s | 13 (51×), 55 (5.1×) | 173 (7.7×); instrumented: 44 (3.1×, with an overloaded control), 217 (1.4×) |
| 2 | 60% | 33 (77×), 27 (68×), 53 (17×) | 108 (13×), 115 (36×), 120 (6.4×); instrumented: 111 (3.4×) |
| 2 | 60%, `--hot-payee-rate 20` | 30 (2.5×), 33 (2.0×), 32 (2.2×) | 110 (3.9×), 128 (2.2×), 56 (24×) |
| 2 | 8,000/s, `--hot-payee-rate 20` | Not run | 86 (7.1×); instrumented: 154 (1.6×) |
| 3 | 60%, `--hot-payee-rate 20` | 26 (2.3×) | 120 (0.9×), 109 (3.3×), 180 (1.5×) |

An earlier version with one staging job and Pebble's buffer reached 99 MB/s at 4,000/s, and one with
equal shares 140 MB/s.

## What remains

- I expected the p99s of seconds to be stalls of the loops. In an instrumented run, loops waited at
  most 23 ms and syncs 57 ms, and the p99 was 1.6 s in the control and 6.8 s in an absence without any
  copy. Lock queues of payees just below the rate for `Add` are the likely cause, since
  `--hot-payee-rate 20` removed most of it.
- With that flag, the p99 on two cores is higher than before, for a shorter time. The two
  remaining nodes lead everything and use about 1.6 cores each without a copy. Reads add 0.45 cores at
  75 MB/s each, and their back-off starts only once turns are long. Cheaper reads, such as whole
  tables, are the next step.
- An offer waits for its leader's next tick, up to 100 ms after a slot is free.
- A transfer begins again if its sender fails. Full-size data was not measured.

## A faster reader

A timeline of one rebuild showed that the senders are the limit. Each read a chunk in about 1.6 ms, and
then waited about 3 ms for its loop to start the next. The receiver used one of its two cores.

Commit d73fe4f lets the reader take the next transfer's chunk without the loop. The runs alternated on an
otherwise idle machine, with 4 million accounts on two-core nodes at 60% of capacity (9,800 to 11,700/s).

| Reader | MB/s | p99 relative to the control | Slowest payment, ms |
|---|---|---|---|
| Started by the loop (kept) | 151, 89, 84 | 2.4, 3.2, 3.6 | 79, 213, 325 |
| Without waiting | 183, 160, 175 | 5.9, 7.6, 5.4 | 415, 471, 338 |

It reaches neither target, and I removed it, since it buys the rate with the payments' latency and an
idle loop causes no wait anyway. The two senders lead everything and use about 1.4 of their 2 cores
without a copy. Rows cost them 4.7 to 6.5 ms per MB, of which 60% is loading blocks through the cache,
so 100 MB/s each takes all the rest. Both targets together need a sender that does not decode rows.

| Design | Why it was not built |
|---|---|
| Ingest the sender's bottom-level tables | Pebble ingests only tables without sequence numbers or blob references, and iterates the other levels alone only if the bottom is on shared storage |
| Send the files of a checkpoint of the range, and let the receiver merge them | The most promising, at an estimated 1 ms per MB for the sender. It needs a flush per snapshot, an offer that waits for the checkpoint's applied index, a second wire format, and space for two copies on the receiver |

## At light load

With 5 million accounts, 750 payments/s, and all nodes and the driver on three CPUs of a busy machine, three rebuilds reached 178, 139 and
136 MB/s, with p99s of 1.6, 1.2 and 0.3 times the control. The profile of `BenchmarkSnapshot` is flat: system calls have 11%, copies 9%, and nothing
else over 4%. Nothing was changed.
