# The change log and feeds

## Problem

An application had no way to follow its commits. A hand-written outbox cost a quarter of the throughput, and its cursor skipped 96 of 15,282 payments, because key order is not commit order.

## Decisions

Only the chosen option of each row was built, so the alternatives have no figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where changes live | Blocks in the replicated state, which Raft snapshots already carry | An index into the retained log: a moved replica has no old entries, and a spilled transaction is spread over thousands |
| Order of blocks | By timestamp, never overlapping. A record that a late outcome could still precede gets its own key | By log index: a cursor would have one position per partition, and a long prepare would make each page scan all later blocks |
| Splits | The child refers to its parent's log | Copying: a split would take time in proportion to the retention |
| Spilled writes | Logged as they become rows, while their owner holds back the resolved timestamp | Logged at the spill, when they have no timestamp |
| Idle partitions | A read makes them log the time, up to 256 in one turn | A floor per node needs no entries, but must survive restarts, old disks and changes of voters. It needs a model first |
| Registration | A versioned catalog, sent whole | Separate add and remove requests: a delayed add would log for ever |

## What the seeds found

Four of the first 200 seeds of `TestFeedSeeds` failed.

- In three, a reader's changes were trimmed within seconds, since the retention followed the leader's wall clock alone. It must now pass by the monotonic clock too.
- In one, a reader got no event for a minute. Clocks that are ahead of the wall time stand still, so a reader that has caught up now repeats its resolved timestamp.

## Cost

`bench payments --accounts 200000 --partitions 150 --hot-payee-rate 20 --duration 8s`, alternately without and with `--feed`. Three nodes, the load and the reader shared three CPUs of a busy machine. Steal time was below 1%.

| Run | Payments per core-second, no feed | With a feed | Cost | Lag p50 | Lag p99 |
|---|--:|--:|--:|--:|--:|
| 1 | 5,503 | 4,013 | 27% | 284 ms | 493 ms |
| 2 | 5,571 | 3,612 | 35% | 324 ms | 515 ms |
| 3 | 4,858 | 3,869 | 20% | 282 ms | 512 ms |

That missed the target of 15%. A profile did not confirm the first guess, the followers' reads for `Add`s. Two changes followed, measured with the same command on a later build. Only the runs with steal time below 5% are listed, 23 of 36; the others ranged from 5,516 to 8,021.

| Build | Payments per core-second | Median |
|---|---|--:|
| No feed | 7,720, 7,847, 8,369, 8,677, 8,493, 8,411, 8,183, 8,184 | 8,277 |
| A feed, before the changes | 6,247, 6,372, 7,129, 6,607 | 6,490 |
| Unsaved changes no longer count toward the write buffer | 6,037, 7,104 | 6,571 |
| Also one arena for the logs of a store | 6,610, 7,652, 7,431, 6,905, 6,655, 7,147, 6,742, 6,598, 7,264 | 6,905 |

The cost fell from about 22% to about 17%, which still misses the target. The spread exceeds the gain of the first change. The logging's share of a node's profile fell from 6% to 3-4%. What remains is flat: logging 3%, the blocks' way into the engine 3%, and reads 3%, mostly the seek of one iterator per partition and page. Keeping the last flushed records in memory would avoid most of those seeks, and is not built. The rest is presumably smaller batches while the reader takes CPU time from the load.

## Lag

One run with 16 partitions, 2,000 payments a second and 4.9% steal time, as the highest p99 of any 3 s:

| During | Lag p99 |
|---|--:|
| A rolling restart by SIGTERM | 423 ms |
| An open transaction of 500 MiB | 268 ms |
| The time after its commit, until its writes were rows and were delivered | 21 s |

## 8,000 idle partitions

`bench payments --accounts 16000 --partitions 8000 --rate 100 --duration 10s --feed`, with three nodes, the load and the reader on three CPUs of a busy machine. An earlier run had not finished after 70 s. With cheaper replication it took 33 s, and reported a lag p99 of 1,006 to 1,158 ms.

- **The profile is flat.** Ticks of the active leaders take 20%, Raft's output 26%, its input 14%, and the feed's own requests 5%.
- **A wrong guess:** that reads time out before the entries are applied. An `advanceTimeout` of 1 s gave 1,310 ms, in a run with 19% steal time.
- **The benchmark set that p99.** It stopped the reader with the payments, so the last half second of them waited for a snapshot of all partitions and a new reader. It now waits for their delivery. A trace of the polls showed this, after the next change had seemed to raise the p99 to 1,300 ms.
- **A poll was one burst**, which occupied all loops for about 250 ms and made them shed payments. Above 1,024 partitions a reader now polls a seventh of them at a time.

Alternating runs with the corrected benchmark, and steal time below 5%:

| | Lag p50, ms | Lag p99, ms | Payment p50, ms | Payment p99, ms | Overload responses | Server CPU, s |
|---|---|---|---|---|---|---|
| One burst | 458, 457, 479 | 864, 810, 781 | 3.0, 3.1, 7.4 | 206, 228, 253 | 69, 89, 94 | 14.9, 14.3, 16.4 |
| Seven phases | 508, 513, 510 | 603, 610, 588 | 4.3, 7.6, 7.2 | 136, 67, 136 | 9, 1, 7 | 15.6, 17.0, 16.3 |
| No feed | | | 2.1 | 30 | 0 | 4.5 |

## Open

- Seed 1090 of `TestFeedSeeds` fails: a reader or transfer does not finish within a minute after the faults. The cause is unknown. On later builds that seed runs differently and passes, as do seeds 2001 to 2500.
- The seeds up to that one do not find the planted bug "an overwritten intent without a change", presumably because the later write hides the missing change from a comparison of rows.
- A reader of 8,000 idle partitions costs more than a core, since each logs two entries per second. Only a floor per node would remove that.
- A reader's first poll does not know the nodes' loop counts, and sent 3,453 requests for 8,000 partitions. Later ones send about 80.

## A second reading

The code was read again for lost, repeated or misordered changes, independently of its writing. No fault was found. These cases now have tests, most through an archive that must reproduce a snapshot:

| Case | Where |
|---|---|
| A lossy recovery, and a restore into a cluster with a feed | Real processes |
| Splits and switches under payments | Real processes |
| `Add`s under an exclusive lock, to a deleted row, to another transaction's spilled row, and to its own; a range delete in a spilled transaction | Real processes |
| A full disk, with a current and a stalled reader | Simulator |
