# What the restructuring cost

702112f against the restructured build, alternating on an otherwise idle 32-core machine. The later build also has loss counts, the synced log trailer and the bounded driver, so the difference is not that of the moves alone. All runs verified, and no payment failed.

`bench payments --partitions 150 --accounts 400000 --server-cores 2 --hot-payee-rate 20 --duration 15s`, with steal time below 0.5%:

| Build | Payments per core-second | Client µs per payment |
|---|---|---|
| 702112f | 4,906; 5,128; 5,314; 5,200 | 72; 72; 72; 71 |
| 0627bc09 | 4,827; 4,968; 5,019; 4,969 | 77; 74; 74; 74 |

The median is 3.8% lower. That is inside the release's range, but the later build lost all four pairs, so the cost is probably real. It was not profiled.

| Slowest commit, ms | 702112f | 6fc4667a |
|---|---|---|
| Active storm on two-core nodes, all 60,000 survived | 2,857; 70; 48 | 67; 71; 143 |
| `large-txn` | 98; 42; 43 | 17; 26; 24 |
| `double-switch` | 29; 25; 40 | 21; 43 at 25% steal; 22 |

Drains took 1.2 to 1.4 s before, and 0.9 to 1.4 s after. The large transaction paused its partition for at most 5.5 and 12.3 ms, and took up to 235 and 219 MB. Each build had one storm above 100 ms. The later one had 0.2% steal time, and its cause is unknown.
