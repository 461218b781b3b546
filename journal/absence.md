# Measuring a node's absence and return

The drain had benchmarks. The rest of an upgrade had none, and no benchmark had network delay.
This entry records how the equipment was chosen, and the figures before any change to catch-up.

## Decisions

**Delay.** The kernel had no netem, so the link proxies became delay lines. Go's timers wait in
whole milliseconds when the runtime is idle, so the lines use a `timerfd`; I did not measure the
Go timer. One descriptor serves the whole mesh, since `double-switch` has thousands of connections.
I expected the remaining overhead to be about 0.1 ms. It was 0.43 ms, presumably six thread wake-ups
in a virtual machine, so it is now measured at the start and subtracted:

| Configured 2 ms | p50 | p99 |
|---|---|---|
| Without calibration | 2.43 ms | 3.42 ms |
| With calibration | 2.06 ms | 2.38 ms |
| With calibration, in two benchmark runs on a busy machine | 2.64 and 3.55 ms | 8.1 and 20.4 ms |

One delayed connection carried 846 MB/s. Saturated two-core nodes used 0.180 ms of CPU per payment
without the delay and 0.182 ms with it. A feedback loop during the run was rejected, because it
would shorten the links whenever the machine is overloaded. Clients reach the proxies by address
translation in their `Platform`. `--advertise` would also delay the nodes' own administrative
requests, but it would store the proxies' addresses in the cluster.

**Phases by arrival.** A stall ends after the event that caused it. Counting a payment in the phase
in which it ended would charge a pause's payments to the return.

**Leaders return by explicit transfers.** Balancing waits a minute and tolerates 15%, so it would
neither restore the same leaders nor do so at a known time.

**The cache is copied, not reused in place.** Loading 40 million accounts took 224 and 272 s. In
place, every run would grow the ledger, and a killed driver would leave data that cannot be verified.

**No slow disk.** A limit on operations needs a control group or a file system of its own. Both need
privileges, and a throttled writer can block the journal of a shared file system for every process.

## Figures

Commit 07ac7a9, one run each, all with verified data. **The 32-core machine was shared with other
work, at load averages of 40 to 60.** Capacity varied from 6,900 to 15,000 payments/s between
runs of one size, so 60% of it was sometimes an overload minutes later. Use the latencies to
recognize each problem, not as a baseline. The driver had `GOMAXPROCS=3`. `$LOAD` is
`--server-cores 2 --load-fraction 0.6 --capacity-duration 10s --control-duration 10s`.

| `handoffdb bench ...` | Takes | Result |
|---|---|---|
| `rolling-upgrade --absence 20s $LOAD` | 122 s | 9,026/s. 31 snapshots, catch-up up to 7.1 s. 136,634 payments shed, slowest 14.5 s. p99 5.7 s against 26 ms. The others grew by 220 to 278 MB during an absence |
| The same with `--hot-payee-rate 20` | 121 s | 7,528/s. 26 snapshots, catch-up up to 10.8 s. 26,867 shed, all in one absence; slowest 7.8 s. p99 986 ms against 34 ms |
| `rolling-upgrade --absence 4m --rounds 1 --switch-interval 1s --restart-voter --server-cores 2 --control-duration 10s` | 262 s | 750/s. 15 snapshots for 16 partitions, catch-up 2.7 s. None failed; slowest 539 ms, during the second restart |
| `failover --faults pause,cut --fault-duration 12s --repeats 1 --settle-duration 5s $LOAD` | 62 s | 4,133/s. After the pause and the cut: slowest 3.3 and 3.0 s, 312 and 392 MB added. During them: 2.9 and 1.9 s. The control's slowest was 1.7 s |
| `rolling-upgrade --wipe --absence 0s --rounds 1 --accounts 4000000 $LOAD` | 76 s | 4,713/s. 487 MB in 19.8 s, or 25 MB/s. p99 10.1 s against 317 ms |
| `failover --faults kill,delay --repeats 1 --settle-duration 3s $LOAD` | 44 s | 4,799/s. Kill: slowest 379 ms. Delay: slowest 10.1 s, 10,240 shed, and the node kept all 8 leaders |
| `failover --faults outage --nodes 4 --fault-duration 5m --server-cores 1 --control-duration 20s --background-rate 500` | 347 s | 8 of 16 partitions down. On the others, 59% of the payments were shed (they share a client with the blocked ones), and p99 was 0.4 to 9.8 s against 29 ms. The largest node grew from 215 to 307 MB, and used no more CPU |

At full size, with the servers of commit b945c4f:

```sh
handoffdb bench rolling-upgrade --accounts 40000000 --partitions 64 --server-cores 3 --load-fraction 0.6
```

It took 17.5 minutes, of which loading took 4.5 and verification 0.7, and under 20 GB of disk. The
capacity was 6,853/s and the rate 4,112/s. The three returns needed 64, 60 and 64 snapshots of 64
partitions, and 144, 172 and 165 s for about 5 GB each. 78,532 payments failed, the slowest
committed one took 30.8 s, and p99 was 7.5 s against 57 ms. `--cache-dir` has run only at small sizes.

## After the changes

07ac7a9 and 430fd08 ran alternately, three times each, on an otherwise idle machine with two
clusters at a time. The flags are those of `docs/performance.md`. Cells are the slowest payment in
ms, in the order of the runs.

| Fault | During, before | During, after | Return, before | Return, after |
|---|---|---|---|---|
| Kill | 307, 117, 191 | 84, 79, 102 | 137, 160, 103 | 46, 36, 111 |
| Pause of 12 s | 3,072, 5,394, 3,740 | 4,176, 871, 1,397 | 3,453, 3,029, 2,044 | 122, 68, 127 |
| Cut of 12 s | 3,772, 2,791, 4,067 | 1,415, 1,139, 1,254 | 5,149, 3,138, 2,337 | 74, 1,866, 102 |
| Delay of 50 ms | 4,391, 4,276, 4,051 | 778, 1,093, 728 | 1,091, 1,010, 304 | 65, 70, 73 |

Five of these runs failed payments before, and none after. A wiped node's rebuild went from 33, 22 and 24 MB/s
to 71, 102 and 120. The failover itself takes 0.6 to 0.8 s after a pause or cut, so the rest is the
backlog on two nodes; the 4.2 s and the 1.9 s were not traced.

At full size the first obstacle was the [block cache](engine.md#shards-of-the-block-cache). What
remains is the return of the leaders: seven of nine took 1.0 to 2.5 s for their slowest payment,
and the other two 141 and 278 ms. That phase has not been profiled. Cold caches and the
compactions that the catch-up leaves behind are candidates.

Saturated payments per core-second with 200,000 accounts, alternating, were 4,457, 4,213 and 4,455 at
2b5ac65, and 4,140, 4,192 and 4,148 at fb02d08. The loss of about 7% at the median has not been
attributed to a change.

## The return of the leaders, at a smaller size

I could not reproduce the stall with 6 million accounts, a block cache of 10 MiB and an absence of 40 s: at
9,500 payments/s on a shared machine, the slowest payment took 115 ms in that phase. The engine's events
show both candidates, though. A follower reads no rows, so the returned node's block cache was still empty
when it took its leaders. It also had 7 sublevels in level 0 and 340 MB of compactions outstanding, or 10 and
900 MB after 100 s away. That longer run overloaded its eight processors, so its latencies say nothing.

The engine has since begun to load all indexes and filters at its start. With that change, 8 million accounts
and 30 s away, the slowest payment of the phase took 74 ms, in one run. Neither run had the full size.

## Full size and the largest size, on an idle machine

Commit a9b7093 ran on an otherwise idle 32-core machine, with the flags of `docs/performance.md`. Every run
verified its data, and had no failed payment, no snapshot and no abort other than 19 conflicts in run 2. Runs 4
and 5 had no `--cache-dir`. Latencies are p99 / maximum, in ms.

| Run | Accounts | Capacity; rate | Control | `p99_ratio` | `extra_memory_mb` | Duration |
|---|---|---|---|---|---|---|
| 1 | 40 million | 50,712; 30,427 | 18.5 / 58 | 1.26 | 1,285 | 367 s, of which loading took 47 |
| 2 | 40 million | 60,976; 36,585 | 15.2 / 60 | 5.49 | 1,500 | 305 s |
| 3 | 40 million | 62,015; 37,209 | 15.3 / 56 | 1.52 | 1,444 | 296 s |
| 4 | 130 million | 26,015; 15,609 | 59.5 / 210 | 0.48 | 1,073 | 507 s, of which loading took 225 |
| 5 | 190 million | 26,665; 15,999 | 55.1 / 236 | 0.92 | 2,326 | 667 s, of which loading took 365 |

| Run, node | Replicas, GB | Catch-up, s | `drain` | `absence` | `return` | `leader_return` |
|---|---|---|---|---|---|---|
| 1, 1 | 5.8 | 9.1 | 14.6 / 22 | 20.5 / 92 | 27.8 / 58 | 46.2 / 136 |
| 1, 2 | 6.9 | 11.0 | 17.0 / 24 | 26.1 / 222 | 26.0 / 55 | 26.2 / 81 |
| 1, 3 | 7.7 | 8.9 | 18.3 / 34 | 15.8 / 94 | 26.0 / 60 | 26.1 / 65 |
| 2, 1 | 5.9 | 24.8 | 11.4 / 16 | 28.9 / 183 | 193.8 / 459 | 23.1 / 70 |
| 2, 2 | 7.2 | 8.1 | 20.7 / 30 | 21.8 / 113 | 28.7 / 62 | 22.3 / 44 |
| 2, 3 | 8.1 | 7.5 | 12.1 / 24 | 17.3 / 125 | 35.8 / 93 | 15.2 / 36 |
| 3, 1 | 5.9 | 8.8 | 20.4 / 29 | 17.8 / 82 | 33.5 / 91 | 19.6 / 65 |
| 3, 2 | 7.2 | 7.9 | 18.8 / 27 | 17.7 / 103 | 28.7 / 65 | 17.6 / 47 |
| 3, 3 | 7.8 | 11.3 | 25.1 / 44 | 16.5 / 92 | 30.2 / 73 | 51.3 / 167 |
| 4, 1 | 17.5 | 4.7 | 289.8 / 357 | 39.8 / 289 | 14.0 / 31 | 8.0 / 18 |
| 4, 2 | 18.0 | 4.3 | 8.7 / 17 | 9.3 / 82 | 14.9 / 27 | 6.7 / 21 |
| 4, 3 | 18.4 | 5.8 | 8.3 / 12 | 8.7 / 79 | 15.3 / 29 | 8.3 / 18 |
| 5, 1 | 25.5 | 11.0 | 87.3 / 183 | 78.7 / 376 | 32.5 / 128 | 88.8 / 201 |
| 5, 2 | 26.0 | 8.7 | 10.4 / 14 | 12.1 / 189 | 56.3 / 181 | 8.7 / 46 |
| 5, 3 | 26.5 | 4.7 | 6.9 / 12 | 44.3 / 149 | 17.4 / 35 | 10.3 / 20 |

The stall at the return of the leaders is gone: 36 to 167 ms at full size, against up to 2.5 s before, at
nearly twice the rate. The slow catch-up of run 2 was not traced. The virtual CPUs waited only 4 s for the host in
that run, so the host's CPUs do not explain it. The disk, which all nodes share, was not observed.

Runs 4 and 5 measured their capacity and control directly after loading, probably while its compactions still
ran. Their controls are slower than most later phases, so their `p99_ratio` is too favourable, and their rate may be
less than 60% of the settled capacity. Both had their slowest payment in the first round.

The disk had 85 GB free. The cache of 40 million accounts took 19 GB, and a run up to 33 GB more. From that I
guessed that 130 million accounts would fill the disk, but they took 53 GB at the peak. 190 million took 75 GB.

The same commit ran `large-txn --concurrency 4 --server-cores 2 --round-trip 2ms --cleanup-duration 2s` three
times, with verified data and no failed payment:

| Write rate, MB/s | Longest pause, ms | Extra memory, MB | Slowest small commit of each phase, in order, ms |
|---|---|---|---|
| 97.8 | 44 | 179 | 46, 17, 39, 16, 30, 61, 36 |
| 98.7 | 18 | 176 | 50, 21, 25, 17, 25, 53, 27 |
| 100.9 | 19 | 179 | 42, 10, 27, 9, 26, 50, 32 |
