# Cost of the last fixes

Three series compared 1f9cfa8f ("before") with 354755af ("after"), alternately, each on a fresh 32-core virtual machine that ran nothing else. The method is that of [the previous comparison](cost-of-backlog-and-disk-fixes.md).

- **The payment path shows no cost.** The median of payments per server core-second fell by 1%, well within either build's range.
- **A kill with 3,000 clients missed its 300 ms in three of nine undisturbed runs**, with 376 to 442 ms. Before, none of six did. The medians are equal, 169 and 165 ms, so a regression is neither shown nor excluded.
- All other figures that must not regress hold in every run of 354755af.
- **A pause or a cut with 3,000 clients usually misses 1 s in both builds.** At 11,000 payments/s neither is worse. Two runs with a cut did not finish in time, both of 354755af.

Each build used its own driver. A cell has all runs in order, an asterisk marks over 5% steal time, and **bold** figures miss their target. Commands are arguments of `handoffdb bench`.
In every report, no payment failed and all open transactions survived. Every run verified its data, except one storm and three failovers that are described below.

## Throughput and switches

The first two commands and `large-txn` ran alone. The storms ran beside the others, on 16 CPUs each. Steal time was at most 0.3%, except in the last round before (up to 2.9%). No switch aborted a payment.

| Command | Measure | Before | After |
|---|---|---|---|
| `payments --rate 0 --server-cores 2 --duration 10s` | Payments per server core-second | 9430, 10942, 10938, 10925 | 11592, 10307, 10480, 11163 |
| | Client CPU per payment, µs | 73, 72, 71, 70 | 68, 77, 75, 70 |
| | p99, ms | 34, 23, 23, 23 | 22, 25, 25, 24 |
| | Slowest, ms | 201, 85, 75, 63 | 69, 97, 93, 76 |
| `payments --rate 3000 --switch-interval 100ms --duration 10s` | p99 of the pause, ms | 4.8, 5.4, 4.8, 5.6 | 4.8, 5.5, 5.4, 5.8 |
| `storm --server-cores 2 --idle-time 3s` | Slowest commit, ms | 38, 24, 25, 51 | 46, 40, 29, 27 |
| | Drain, ms | 742, 466, 442, 522 | 450, 472, 464, 518 |
| The same with `--statement-interval 1.25s --idle-time 1s` | Slowest commit, ms | 52, 80, 47, **153** | 80, 49, 57, 41 |
| | Drain, ms | 619, 679, 675, 578 | 585, 471, 565, 556 |
| `large-txn --cleanup-duration 2s` | Longest pause, ms | 5.7, 3.4, 4.5, 4.8 | 9.0, 5.9, 5.1, 3.2 |
| | Extra memory, MB | 234, 226, 229, 232 | 243, 232, 214, 209 |
| | Slowest small commit, ms | 41, 21, **106**, 38 | 43, 19, 20, 23 |
| `double-switch` | Slowest commit, ms | 36, 20, 22, 21 | 20, 23, 16, 22 |
| `hot-account --duration 5s` | Credits/s | 36724, 40386, 39795, 36525 | 40503, 38389, 41067, 41764 |
| The same with `--debit --round-trip 2ms` | Debits/s, with no wrong refusal | 27624, 28303, 29423, 26471 | 29185, 28401, 30020, 29813 |

The last active storm before is unverified: the measurement's timeout of 45 s interrupted its verification.

## Failures and restarts

Three benchmarks ran side by side, on 10 to 12 CPUs each and one disk. Steal time was at most 4%, except where marked (up to 18% before, and 8% after).
`LOAD` is `--server-cores 2 --load-fraction 0.6 --hot-payee-rate 20 --capacity-duration 4s --control-duration 4s`.

| Command | Measure | Before | After |
|---|---|---|---|
| `failover --faults kill,pause,cut --fault-duration 6s --repeats 1 --settle-duration 2s LOAD`, at 26,300–31,000/s | Slowest in the kill, ms | 181\*, 50, 57 | 76, 52, 66 |
| | In the pause | 829\*, 575, 714 | 518, 536, 664 |
| | In the cut | 707\*, 605, 684 | 668, 612, 618 |
| The same with `--clients 3000`, at 16,400–19,600/s | Slowest in the kill, ms | 249\*, 171, 201 | **376**, 165, 124 |
| | In the pause | 772\*, **1226**, **1204** | 869, 975, 838 |
| | In the cut | **1096**\*, **1397**, **1111** | **1147**, **1345**, **1380** |
| `rolling-upgrade --accounts 1000000 --partitions 150 --absence 15s --settle-duration 1s LOAD` | Copied partitions | 0\*, 0, 0 | 0, 0, 0 |
| | Slowest, ms | 185\*, 155, 174 | 109, 125, 155 |

The rolling restart had a quarter of the performance page's accounts. The third benchmark was this command, with `pause` or `cut` as `FAULT`. Its slowest payment is that of the whole run, and the target is 1 s.

```sh
handoffdb bench failover --faults FAULT --fault-duration 2s --repeats 1 --settle-duration 3s --clients 3000 --server-cores 1 \
    --control-duration 2s --transactions 100 --background-rate 11000
```

| Fault | Measure | Before | After | Medians |
|---|---|---|---|---|
| Pause | Slowest, ms | 1736\*, 1501\*, 796, 894, 1238, 1508, 2076, 1937, 1400, 762, 945, 762 | 1328\*, 1408, 1221, 1157, 1620, 912, 713, 605, 671, 1258, 1047, 759 | **1319**, **1102** |
| | `failover_ms` | 552\*, 619\*, 554, 558, 504, 634, 736, 781, 607, 568, 559, 545 | 495\*, 558, 558, 495, 629, 483, 587, 511, 495, 569, 609, 531 | 564, 545 |
| Cut | Slowest, ms | 2910\*, 5849\*, 2324, 1665, 879, 1190 | 2007\*, 1677, 2096, 1653, 1176, 1329 | **1995**, **1665** |
| | `failover_ms` | 872\*, 1492\*, 1155, 547, 573, 539 | 641\*, 559, 849, 655, 522, 520 | 723, 600 |

## The kill with 3,000 clients, repeated

Each round ran `failover --faults kill,cut --fault-duration 3s --repeats 1 --settle-duration 2s --clients 3000 LOAD` twice at once, on ten CPUs each, beside the saturated `payments` on twelve.
The host disturbed half of the rounds. The rate follows each run's measured capacity, so the undisturbed runs after had up to a quarter more load than those before.

| Build | Round | Steal time, % | Payments/s | Slowest in the kill, ms | In the cut, ms | Saturated: steal time, %; per core-second; client µs; p99 and slowest, ms |
|---|---|---|---|---|---|---|
| Before | 1 | 1.0, 1.0 | 11524, 11439 | 167, 143 | 846, 729 | 4; 7221; 91; 44, 149 |
| | 2 | 1.2, 1.2 | 11881, 12444 | 176, 159 | **1518**, **1860** | 5; 7834; 91; 38, 153 |
| | 3 | 27, 27 | 8600, 8358 | **312**, 208 | **1536**, **1217** | 35; 6545; 101; 109, 737 |
| | 4 | 9, 8 | 8921, 9237 | 82, 79 | 614, 531 | 38; 6639; 100; 96, 398 |
| | 5 | 38, no report | 10665 | **2413** | **1254** | 28; 8961; 78; 92, 486 |
| After | 1 | 1.0, 1.1 | 11767, 11773 | 125, 150 | **1196**, **1121** | 5; 8058; 87; 36, 145 |
| | 2 | No reports | | | | 8; 7797; 91; 38, 138 |
| | 3 | 1.1, 0.2 | 13955, 14424 | **442**, **385** | **4096**, **1188** | 0.2; 9022; 78; 33, 111 |
| | 4 | 0.9, 0.8 | 13751, 13875 | 200, 125 | **1007**, **1105** | 2; 9144; 80; 32, 110 |
| | 5 | 26, 26 | 10866, 10714 | 174, 150 | **1688**, **1567** | 27; 8475; 83; 37, 131 |

- In round 2 after, the measurement's timeout of 40 s ended both runs during the cut. The host withheld about as much CPU time as in round 3 before, whose runs took 34 s. The cause was not examined.
- In round 5 before, one run stopped because leaders had moved before the kill.
