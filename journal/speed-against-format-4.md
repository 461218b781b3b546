# Speed against format version 4

Commit 7a05283c ("current") ran alternately with the release of format version 4, 1adb5090, on a 32-core machine that ran nothing else.
Each series had a fresh virtual machine. Each build used its own driver, default settings and verification. Commands are arguments of `handoffdb bench`.

A cell has all three runs in order. An asterisk marks over 5% steal time, and **bold** a missed target. Every run that finished verified its data.
No payment failed and no switch aborted one, unless stated. `e2e/starvation/run.sh storm` reports neither count.

## Switches and failures

Three sequences ran at once, on disjoint CPUs and one disk. `large-txn` ran alone after them.

| Command | CPUs | Measure | Release | Current |
|---|---|---|---|---|
| `payments --rate 3000 --switch-interval 100ms --duration 10s` | 23–30 | p99 of the pause, ms | **11.4**\*, **12.6**, **12.2** | 8.2, **11.8**, **10.6** |
| `double-switch` | 23–30 | Slowest commit, ms | 43, 32, 24 | 96, 28, 29 |
| `payments --rate 750 --partitions 150 --duration 10s` | 23–30 | Server CPU per payment, µs | 831, 822, 778 | 826, 813, 890 |
| | | Client CPU per payment, µs | 350, 347, 332 | 350, 349, 384 |
| | | p99, ms | 13, 21, 12 | 12, 22, 46 |
| | | Slowest, ms | 29, 35, 24 | 26, 46, 143 |
| `storm --server-cores 2 --idle-time 3s` | 12–22 | Drain, ms | 812, 470, 504 | 480, 458, 490 |
| | | Slowest commit, ms | 77, 36, 29 | 25, 31, 47 |
| `storm --server-cores 2 --statement-interval 1.25s --idle-time 1s` | 12–22 | Drain, ms | 751, 694, 721 | 564, 758, 626 |
| | | Slowest commit, ms | **140**, 52, 66 | 37, **118**, 92 |
| `hot-account --duration 5s` | 12–22 | Credits/s | 33,511, 44,544, 41,873 | 39,593, 43,672, 40,698 |
| The same with `--debit --round-trip 2ms` | 12–22 | Debits/s, with no wrong refusal | 24,886, 29,166, 30,203 | 31,702, 28,474, 32,328 |
| `large-txn --cleanup-duration 2s` | 0–30 | Write rate, MB/s | 88, 98, 93 | 102, 91, 92 |
| | | Longest pause, ms | 4.7, 2.4, 4.4 | 5.5, 4.1, 9.0 |
| | | Extra memory, MB | 222, 223, 236 | 202, 228, 222 |
| | | Slowest small commit, ms | 21, 36, 22 | 20, 94, **282** |

All open transactions survived in the storms, the double switches and the following runs, which used CPUs 0–11.

```sh
handoffdb bench failover --faults kill,pause --fault-duration 6s --repeats 1 --settle-duration 2s --server-cores 2 \
    --load-fraction 0.6 --hot-payee-rate 20 --capacity-duration 4s --control-duration 4s
```

| Clients | Measure | Release | Current |
|---|---|---|---|
| 1 | Payments/s | 24,575, 33,682, 33,637 | 34,650, 34,356, 36,448 |
| | Slowest in a kill, ms | 40, 74, 88 | 57, 63, 67 |
| | In a pause | 605, 847, 584 | 651, 843, 842 |
| | In either return | 129, 80, 50 | 90, 67, 226 |
| `--clients 3000` | Payments/s | 18,516\*, 22,671, 23,229 | 22,810, 22,041, 23,127 |
| | Slowest in a kill, ms | 156\*, **331**, 202 | 178, 134, 266 |
| | In a pause | **1,846**\*, 850, **1,027** | 993, **1,018**, **1,163** |
| | In either return | 137\*, **626**, 150 | 126, 83, 114 |

## Speed targets

Three sequences ran at once again. No run had over 0.3% steal time.

**Full size,** on CPUs 0–11 from a `--cache-dir`: `payments --accounts 40000000 --partitions 150 --server-cores 2 --hot-payee-rate 20 --duration 45s`.
The other sequences overlapped most of it.

| Measure | Release | Current | Ratio of the medians |
|---|---|---|---|
| Server CPU per payment, µs | 146, 138, 146 | 138, 135, 136 | 0.93 |
| Payments per server core-second | 6,862, 7,222, 6,839 | 7,262, 7,423, 7,370 | 1.07 |
| Client CPU per payment, µs | 63, 60, 61 | 63, 61, 60 | 1.00 |
| Payments/s | 37,927, 39,628, 36,308 | 40,072, 40,832, 40,591 | 1.07 |
| p99, ms | 35, 33, 39 | 34, 34, 33 | |
| Slowest, ms | 89, 136, 260 | 144, 170, 169 | |
| Disk bytes per payment | 5,898, 5,773, 5,990 | 5,480, 5,433, 5,473 | 0.93 |

**A pause with 3,000 clients,** on CPUs 12–21. The release lacks `--remaining-capacity`, so both builds ran at 64% of three nodes' capacity.
That stands for 80% of two nodes' capacity, which was not measured. All 100 open transactions survived.

```sh
handoffdb bench failover --faults pause --fault-duration 2s --repeats 1 --settle-duration 3s --clients 3000 --server-cores 1 \
    --capacity-duration 4s --control-duration 2s --transactions 100 --load-fraction 0.64
```

| Measure | Release | Current |
|---|---|---|
| Capacity, payments/s | 20,101, 20,370, 19,674 | 20,534, 21,650, 20,343 |
| Offered payments/s | 12,865, 13,037, 12,591 | 13,142, 13,856, 13,020 |
| Slowest in the pause, ms | **12,329**, **6,177**, **13,648** | **2,292**, **2,560**, **2,312** |
| Slowest in the return, ms | **11,035**, **6,103**, **14,844** | **1,981**, **3,498**, **2,705** |
| p99 of the return, relative to the control's | **182**, **136**, **379** | **33**, **74**, **79** |

This is worse than the 0.8 to 1.0 s of [the runs with `--remaining-capacity`](many-clients.md#result), which offered 9,900 to 11,400 payments/s.

**A starved node:** `e2e/starvation/run.sh storm loops` on CPUs 12–21, and `storm quota` on CPUs 22–30. All 60,000 transactions survived.

| Fault | Measure | Release | Current |
|---|---|---|---|
| `loops` | Drain, ms | 3,032, 2,490, 4,254 | 2,367, 2,577, 2,226 |
| | Slowest commit, ms | **2,009**, 573, **1,837** | 110, 818, 521 |
| `quota` | Drain, ms | 18,207, 17,622, 19,685 | 2,091, 2,091, 2,473 |
| | Slowest commit, ms | **18,039**, **17,400**, **19,530** | **1,895**, **1,842**, **2,376** |

## Repetitions and the Fleet layout

These ran one at a time, and most had heavy steal time, so only the last pair compares the builds. The first two commands are those above, on CPUs 0–30.
Fleet had 12 one-core nodes and 600 partitions on CPUs 0–19:
`payments --accounts 4000000 --clients 1000 --concurrency 2048 --cross-partition 0.8 --hot-payee-rate 20 --duration 20s`.

A dash is a run that reached its time limit without a report. The current build's first `large-txn` reached its limit of 40 s too, and is not verified.

| Benchmark | Measure | Release | Current |
|---|---|---|---|
| Switches | Steal time, % | 7.5, 65, 0 | 53, 36, 0 |
| | p99 of the pause, ms | 7.5\*, **109**\*, 5.3 | **75**\*, **37**\*, 5.0 |
| `large-txn` | Steal time, % | 0, –, 2 | 45, 17, 0.1 |
| | Write rate, MB/s | 93, –, 81 | 50\*, 62\*, 99 |
| | Longest pause, ms | 5.7, –, 3.8 | 18\*, 9.5\*, 5.6 |
| | Slowest small commit, ms | 73, –, 20 | **108**\*, 44\*, 22 |
| Fleet | Steal time, % | 57, –, 2.9 | 0.3, 9.3, 0 |
| | Payments/s | 4,746\*, –, 29,389 | 31,515, 28,053\*, 36,860 |
| | Payments per server core-second | 1,162\*, –, 2,737 | 2,860, 2,759\*, 3,285 |
| | p99, ms | 6,758\*, –, 255 | 281, 272\*, 183 |
| | Slowest, ms | 13,631\*, –, 1,931 | 3,154, 8,462\*, 2,716 |
| | Failed payments | 0\*, –, 0 | 0, 0\*, **1,544** |

## Open questions

- **1,544 payments failed in an undisturbed Fleet run,** all with `OverloadedError`. The first said "a node has had more new transactions than it can serve for over 2s".
  The release [once failed 1,165](../docs/performance.md#throughput) in this layout, with unrecorded errors, so this may not be new.
- **A small commit took 282 ms beside the large transaction.** Its phase was not recorded. The undisturbed runs had 20, 94, 282 and 22 ms, against the release's 21, 36, 22, 73 and 20.
- The low rate's third run was worse in every figure, at 1.5% steal time. Its p99 is above the published 3 ms in both builds, probably because other benchmarks shared the disk.
