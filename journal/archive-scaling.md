# Scaling and speed of the archive

## Problem

Four times the nodes should back up and restore at least three times as fast. An idle two-core node should copy and restore 200 MB/s, and three should import 500,000 rows/s.

All figures are from a machine with a load average of 40 to 340, on CPUs that other programs used too.

## What did not scale

| Cause | How it showed | Change |
|---|---|---|
| Each of the four tasks per node wrote the `generation` object, and each node the same probe. SeaweedFS locks a name, and its waiters back off for seconds | 240 MB on four nodes took 18.2 s with two S3 servers, and uploads timed out. Reading the code had not found it | One task writes it before the others start, and each node has its own probe: 4.2 s. One run each |
| A split leaves both halves on the same nodes, and an archive had no `split-keys.txt` | By reading | `backup split-keys`. Moving the empty replicas during the restore was not built |
| Each copied partition was a commit on the metadata partition. From 100 per second, the pacer of its leader took them for payments | By reading | At most 20 checkpoints per second in all. No test reaches that rate |

The pacer also ignored prepares, so a node with only cross-partition payments copied at full speed. No test shows this either.

Two limits remain. Shards are assigned statically, so the slowest node bounds a base copy. A restore has one task per shard of its source, so a target with over twice the nodes has some that only replicate.

## Speed

One node on two CPUs, 1,000 MB in 16 partitions, rows of 20 and 168 random base64 bytes, and a directory as the destination:

| | MB/s | CPU in ms per MB | Steal |
|---|---|---|---|
| Base copy | 69, 45 | 17, 22 | 0%, 14% |
| Restore | 51, 43, 43, 45, 35 | 27 to 33 | 0%, 2%, 6%, 6%, 14% |

The CPUs were idle for 8 to 15% of the time, so more concurrency gains little. The target needs 10 ms per MB. Of a base copy, zstd is 40%, the scan 30%, and the file's writes 8%. A restore has no large part: two passes of zstd are 15%, and the rest is the path of every write and the read-back. With three replicas each node applies three times its share, so only ingested table files can reach the target. They were not built.

| Compressor | Random base64: ms per MB, size | JSON ledger rows: ms per MB, size |
|---|---|---|
| zstd, fastest (kept) | 3.5, 68% | 4.4, 28% |
| The same without entropy coding | 1.7, 91% | 3.7, 48% |
| S2 | 1.1, 93% | 1.5, 53% |

S2 would save at most a third of a base copy's CPU time, and nearly double the archive of a ledger.

Two attempts replaced the SHA-256 of the read-back by `maphash`. The first also dropped the comparison with a full backup's stored checksums, so a continued restore read its complete files again, and a test failed. The second kept it, and saved 2, 6 and 2% of the CPU time in alternating runs. Neither was kept.

**Import.** Three nodes and the command, each on one CPU, imported 3 million rows of 50 bytes at 152,000 rows/s sorted and 113,000 to 126,000 shuffled. A node used 2.3 to 3.3 µs per row, which allows 600,000 rows/s on two cores. The command used 2.3 to 4.1 µs: 38% to parse twice, and 19% to sort shuffled rows. A progress of exactly one chunk per second looked like a timer, but the times of single batches showed only a busy command. Skipping the unquoting of JSON strings without escapes made the parser 7, 6 and 19% faster. The target is still not measured on cores of their own. Sorted input writes one partition at a time, and so uses one core per node.

**Latency.** One two-core node served 15,000 payments/s, half of its capacity, with 0.6% steal. The median p99 of 2 s windows was 78 ms before and after a first base copy, and 147 ms during it. Its CPU time rose from 1.1 to 1.35 cores, and it copied about 6 MB/s. A control of 78 ms shows the other programs, so this decides nothing. Three runs with a second base copy had 25 to 44% steal, and were overloaded before it began. Two imports with such steal reached 73,000 and 99,000 rows/s.

In three runs of 6 s, the copy began just before the payments, and so at full speed. Their p99 was 1.2 to 2.8 s, against 45 to 141 ms in the controls. The cause was not found. At 8,000 payments/s beside a first base copy it was 26 to 43 ms, against 13 to 74 ms.
