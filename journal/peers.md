# Tuning the peers

## Problem

The first comparison used its own workload, never ran PostgreSQL or sharded MongoDB, and left open why MongoDB used 9 to 10 cores at any load. A ratio against a badly configured peer means nothing.

All numbers are payments per server core-second unless stated. Servers had 6 CPUs and the driver 2, on a 32-vCPU AMD EPYC virtual machine that other work kept at a load average of 10 to 90, on those CPUs too. Tuning runs lasted 3 to 5 s on 50,000 or 100,000 accounts, mostly once each. Identical PostgreSQL runs gave 1,600 to 1,820, so a difference below about 15% is weak evidence.

## etcd

| Attempt | Clients | Result | Kept |
|---|---|---|---|
| conda-forge's newest, 3.4.16 built with Go 1.13 | 256 | 210 | no |
| 3.7.5 built from its Go module, `GOGC=400` | 256 | 775, 875 | yes |
| Conflict backoff 16-256 ms instead of 0.25-16 ms | 64 / 256 | 1,103 to 1,142 / 875 to 1,174 | yes |
| `GOGC=1000` instead of 400, short backoff | 128 | 904 to 1,126 | yes |
| `GOMAXPROCS=2`, on top of both | 128 / 256 | 1,260 to 1,293 / 1,206 to 1,350, with 26-39% less throughput | no |

The packaged etcd would have understated the peer nearly fourfold, so `peers/go.mod` pins the server as a tool.

## PostgreSQL 18.6

| Attempt, at 64 clients | Result | Kept |
|---|---|---|
| Locking reads at `READ COMMITTED`, two pipelined round trips | 1,637, 1,603 | yes |
| `SERIALIZABLE` without locks | 861 | no |
| `hot_standby = off` | 1,600 | no |
| `track_activities` and `update_process_title` off | 1,591 | no |
| `commit_delay = 500` | 1,775, 1,555 | no |
| With that delay: `REPEATABLE READ` without locks, except for hot payees | 1,183 | no |
| With that delay: both accounts read by one `= ANY` statement | 1,522 | no |
| With that delay: all writes in one statement | 1,547 | no |

`commit_delay` first looked like a 10% gain. Alternating runs at 48 clients showed none: 1,812 and 1,766 without, 1,758 and 1,734 at 500 µs, and 1,790 and 1,769 at 2,000 µs, which also cut throughput by 38%. A sweep of 16, 32, 64 and 128 clients gave 1,519, 1,524, 1,637 and 1,387.

## MongoDB

### Why it was busy at any load

Version 8.3.7 used 3.8 cores for 275 payments/s from 4 clients. `perf` showed two causes.

1. **conda-forge's 8.x builds run WiredTiger's diagnostic code.** In 8.0.23, 31% of the samples were in `sched_yield`, called from `__wt_btcur_search`, `__txn_assert_after_reads` and similar functions; 8.3.7 has the same stacks, and both contain the `__wt_debug_*` symbols. 7.0.34 has neither those symbols nor those stacks, and 5% in `sched_yield`. The earlier suspects, the allocator and huge pages, explain little: TCMalloc's slow path had 3%.
2. **Replication has a high cost per batch.** At 4 clients, replication, journal and network threads took 60% of the samples, and connection threads 40%. The likely explanation, inferred and not counted, is that batches shrink with the load while their rate does not. This is the larger cause: 7.0.34 still used 2.8 cores for 280 payments/s.

| Attempt | Clients | Result | Kept |
|---|---|---|---|
| 8.3.7 / 8.0.23 / 7.0.34, default threads | 64 | 220 / 276 / 313 | 7.0.34 |
| The same, with 2 writer threads and the long backoff | 128 | 399 / 356 / 509 | 7.0.34 |
| `replWriterThreadCount=2` | 128 / 256 | 375 to 401 / 391 to 413 | yes |
| `replWriterThreadCount=1` | 64 | 184 | no |
| `oplogBatchDelayMillis=5`, with 2 writer threads | 64 / 128 / 256 | 354 to 363 / 401 to 494 / 413 to 519 | yes |
| The long conflict backoff | 64 | 394 to 389 | shared with etcd |
| Clustered collection | 64 | 354 to 78; probably `$in` scans a range there | no |
| No journal or block compression | 64 | 354 to 338 | no |
| Fixed storage concurrency | 64 | 354 to 284 | no |
| Unordered writes, replica set | 128 | 495 to 490 | yes |
| Unordered writes, sharded | 32 / 128 | 65 to 73 / 82 to 90 | yes |

Sharded MongoDB stayed at 63 to 69 with or without the two replication settings. Its profile is flat: the router has 23% of the samples, the three primaries 47% and the six secondaries 24%. Eleven processes on 6 CPUs batch poorly, so it may do better on more. The vendor's build was not available.

## First full run

Defaults, 6.5 minutes, load average about 50. Gaps are medians in milliseconds.

| System | Clients | Per core-second | Payments/s | Switch pause | Open aborted | Kill gap |
|---|---|---|---|---|---|---|
| HandoffDB | 512 | 3,080 | 11,697 | 5.4 | 0 of 500 | 44 |
| etcd | 64 | 1,258 | 5,002 | 7.1 | not applicable | 857 |
| PostgreSQL | 32 | 2,100 | 7,809 | not applicable | not applicable | not applicable |
| MongoDB | 128 | 524 | 2,001 | 59 | 500 of 500 | 1,189 |
| MongoDB, sharded (unverified) | 64 | 95 | 521 | 74 | not reported | 1,094 |

PostgreSQL is the best peer, and HandoffDB reached 1.5 times its figure, not 2. The control gaps of HandoffDB and etcd were 8 and 7 ms, so their switch pauses are below the resolution of this run. HandoffDB's p99 grew from 83 ms at 128 clients to 910 ms at 512.

After the third kill, the restarted member of sharded MongoDB stayed in `ROLLBACK` for over a minute, for an unknown reason, and the run ended before verification. The benchmark now reports such a member, skips the remaining kills and still verifies.
