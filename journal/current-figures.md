# Measuring the performance page again

The page mixed four formats and several kinds of disturbed machine; it is now [earlier-figures.md](earlier-figures.md). `drafts/measure-figures.sh GROUP` made the new figures, three rounds of each group.

## Builds

| Groups | Commit |
|---|---|
| `switches`, `failures` | 6658097e |
| `load`, `comparison`, `peers` | 8a9b19f0, against 702112f |
| `regions`, `reader`, `pressure` | 7d9c2130 |
| `regions` again, `remainder` | b0780146 |

The idle node's figures are from [io-path.md](io-path.md).

## Choices

An hour of one machine had to cover everything. Benchmarks therefore ran side by side on disjoint CPUs, the full size ran for one minute instead of ten, and the rolling restart had 4 million accounts and absences of 15 s. The previous release's driver has no `--clients`, so the fleet ran the current driver against both builds. The full size needs `--cache-dir`, and so each build's own driver.

## Single runs, in their order

| Payments per server core-second | 702112f | Current |
|---|---|---|
| Full size | 3,554, 3,714, 3,583 | 7,232, 6,504, 7,238 |
| Fleet | 975, 985, 931 | 2,675, 2,903, 2,869 |
| Fleet again, beside the starved nodes | | 2,763, 3,129, 3,111 |
| Fleet on 12 CPUs, for 20 s | | 2,535, 2,451, 2,559 |
| Peak | | 5,249, 4,946, 5,270 |
| Without a feed | | 8,528, 8,492, 8,766 |
| With a feed | | 8,243, 7,176, 7,647 |
| Low rate, as µs per payment | 1,893, 2,019, 1,821 | 857, 871, 802 |

The low rate's pairs give 0.453, 0.431 and 0.440, so its target of 0.45 is within the noise. The feed's pairs ran beside different phases of the full-size run, which may explain their spread. At the peak the servers used only 15 to 16 cores and the driver 8 to 9; the limit was not looked for.

| `regions` | Steal time, % | Control p99, ms | Slowest payment, ms |
|---|---|---|---|
| `none` | 11.7, 0.1 | 146, 41 | 233, 69 |
| `evacuate` | 7.3, 12.6, 6.0, 22, 0.1, 0.2 | 44, 42, 42, 48, 40, 42 | 282, 178, 133, 4,053, 95, 151 |
| `blackhole`, in the loss | 0.9, 25, 0.5, 8.3 | 41, 70, 42, 70 | 1,684, 1,840, 2,370, 1,623 |
| `blackhole`, in the setup | | | 2,769, 1,479, 2,345, 1,294 |

## Not explained

- The third fleet run failed 1,165 of 900,000 payments, with 0.2% steal time and verified data. The script did not yet print `first_error`, and six repetitions failed none. Its closed loop holds 2,048 payments, of which the slowest take 3 to 7 s.
- The evacuation that failed 1,756 payments had its slowest ones after the drain, when region b led everything. Its first error was the refusal of an overloaded node.
- The setup of `blackhole` delays a payment by seconds in every run, and that of `evacuate` never. Their open transactions belong to different regions' clients.
- Beside busy loops, a node kept its leaders in three runs of 6 s and one of 12 s. The two detections reported 1.5 and 1.6 s per second of work against 1.1 to 1.2 on the peers, so the case is probably near the threshold. Payments did not suffer.
