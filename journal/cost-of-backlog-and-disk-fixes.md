# Cost of the backlog and disk fixes

[The fix of a stall's backlog](bugs/long-backlog-of-stall-waits-behind-new-calls.md) left the suspicion that a pause with 3,000 clients had become slower.
Four series compared b76e0171 ("before") with later commits ("after"), each on a fresh 32-core virtual machine that ran nothing else. None includes 6fe9ae6e, which changes the backlog again.

- **The pause's slowest payment shows no consistent change.** Its median at 11,000 payments/s was higher in one series and lower in two. Both builds often miss the target of 1 s.
- **The pause's `failover_ms` may have risen** by 40 to 220 ms. No commit was identified.
- **Interactive Java payments cost 8 to 19% more server CPU.** The probable cause is the replication round of 04b0856d, which was not measured alone.
- Saturated payments, the active storm and a kill are no worse. The p99 of a switch's pause is within the earlier range.

Each build used its own driver. The benchmarks of a series ran side by side, on disjoint CPUs and one disk. A cell has all runs in order, and an asterisk marks over 5% steal time.
Every run that finished verified its data, and all open transactions survived. No payment failed unless stated. Commands are arguments of `handoffdb bench`.

## A pause with 3,000 clients

```sh
handoffdb bench failover --faults pause --fault-duration 2s --repeats 1 --settle-duration 3s --clients 3000 --server-cores 1 \
    --control-duration 2s --transactions 100 --background-rate 11000
```

The slowest payment is that of the pause or the return. Two nodes had a capacity of about 14,100 payments/s in the first series, so 11,000 is 78% of it and 13,000 is 92%.

### 9212899a, alternating, on ten CPUs each

Steal time was at most 0.6%, except in the first round before (1.1 to 2.9%) and the last round after (3.9 to 7.6%).
In that first round, the driver refused **3** payments at 13,000/s, at a client's limit of payments in flight.

| Load | Measure | Before | After | Medians |
|---|---|---|---|---|
| 11,000/s | Slowest, ms | 2468, 754, 731, 696, 788, 619, 670, 931 | 632, 1307, 766, 745, 1460, 1029, 1006, 1031\* | 742, 1017 |
| | `failover_ms` | 645, 528, 549, 538, 548, 518, 504, 574 | 509, 593, 568, 605, 591, 545, 625, 583\* | 543, 587 |
| 13,000/s | Slowest, ms | 5018, 692, 1754, 1080, 1073, 1153, 1724, 1927 | 1924, 1876, 1349, 1490, 754, 1576, 1581, 3068\* | 1439, 1578 |
| | `failover_ms` | 1226, 500, 551, 489, 572, 510, 526, 716 | 875, 991, 642, 536, 501, 579, 978, 1255\* | 539, 758 |
| `--load-fraction 0.8 --remaining-capacity --capacity-duration 4s` | Capacity per second | 9576, 15129, 14192, 15182, 13622, 14075, 14375, 13838 | 13370, 14476, 14557, 13394, 14398, 15017, 13854, 12694 | 14133, 14126 |
| | Slowest, ms | 603, 1141, 717, 912, 660, 963, 1122, 637 | 684, 734, 616, 753, 755, 661, 1346, 1140 | 815, 743 |
| | `failover_ms` | 491, 603, 532, 527, 567, 532, 547, 472 | 687, 739, 561, 661, 648, 635, 862, 569 | 532, 655 |

### 9212899a without each suspect, at 11,000/s

Seven builds rotated through four sets of eight CPUs, with `--settle-duration 2s`. Steal time was below 0.2%. In every run both remaining nodes led eight partitions.

| Build | Slowest, ms | Median | `failover_ms` | Median |
|---|---|---|---|---|
| b76e0171 | 1734, 763, 1305, 1768, 1736, 584, 835, 886, 1536, 1291 | 1298 | 647, 513, 524, 520, 543, 492, 552, 546, 563, 569 | 545 |
| 9212899a | 1435, 998, 1215, 1064, 1158, 1538, 1214, 993, 1985, 1275, 1365 | 1215 | 602, 583, 552, 539, 617, 666, 620, 585, 611, 622, 612 | 611 |
| Without 47afb37c | 763, 967, 775, 1061, 758, 1021, 1784, 751, 1849, 1474, 710 | 967 | 548, 543, 560, 582, 546, 536, 567, 513, 612, 552, 542 | 548 |
| Without a00ab580 | 734, 799, 961, 767, 731, 860, 687, 2097, 1064, 956 | 829 | 574, 511, 540, 588, 490, 540, 518, 651, 504, 607 | 540 |
| Without 36b1f72b | 1623, 634, 713, 843, 1666, 1244, 622, 1202, 1253, 1687 | 1223 | 608, 491, 565, 538, 748, 560, 516, 552, 501, 522 | 545 |
| Without d02535ba and 93ee9e22 | 713, 2433, 635, 909, 1390, 1048, 605, 1946, 730, 801 | 855 | 551, 659, 480, 562, 620, 573, 497, 594, 515, 557 | 559 |
| Without f05b0f31 and 226e8acd | 722, 713, 951, 899, 1408, 717, 1232, 857, 1142, 827 | 878 | 520, 604, 539, 518, 1145, 504, 564, 601, 504, 517 | 530 |

All five unrelated reverts remove the rise of `failover_ms`, and four have a lower median of the slowest payment than either complete build. So these differences attribute nothing to one commit.
A control with two copies of one binary was not run.

The table omits the first two rounds, in which the host withheld much of the CPU time. Every build collapsed then, b76e0171 too:

| Build | Steal time, % | Failed payments | Slowest, s |
|---|---|---|---|
| b76e0171 | 43, 27 | **47,973**, **78,092** | 10.7, 20.7 |
| 9212899a | 43 | **49,901** | 16.2 |
| Without 47afb37c | 42 | **111,465** | 21.6 |
| Without a00ab580 | 43 | **105,186** | 19.9 |
| Without 36b1f72b | 32 | **24,666** | 11.0 |
| Without d02535ba and 93ee9e22 | 33 | **50,246** | 8.0 |
| Without f05b0f31 and 226e8acd | | No report within its limit of 45 s | |

### c41a8df8, alternating, on eight CPUs each

These had `--settle-duration 2s`, and ran beside the Java benchmarks. Steal time was 1.7 to 8.4% before, and 2.0 to 10.5% after.

| Load | Measure | Before | After | Medians |
|---|---|---|---|---|
| 11,000/s | Slowest, ms | 1627, 2439\*, 694, 1668\*, 747, 1074, 1452, 1777 | 1154\*, 1680\*, 1365, 1270, 1035, 2167\*, 787, 1322 | 1540, 1296 |
| | `failover_ms` | 618, 609\*, 536, 619\*, 559, 545, 585, 822 | 546\*, 549\*, 659, 551, 614, 617\*, 633, 586 | 597, 600 |
| 13,000/s | Slowest, ms | 4350\*, 4977\*, 2914\*, 3596, 2249, 1708, 2165, 3234 | 2552\*, 2238\*, 2474, 1798, 3586\*, 2101, 1946, 1674 | 3074, 2170 |
| | `failover_ms` | 617\*, 740\*, 682\*, 864, 592, 541, 612, 788 | 827\*, 788\*, 671, 599, 1407\*, 540, 844, 536 | 649, 730 |

## Throughput, switches and a kill, at aecab7f4

The first two commands had 0.9 to 3.9% steal time before, and 0.2 to 5.9% after. The others had at most 0.2%. No switch aborted a payment.

| Command | Measure | Before | After |
|---|---|---|---|
| `payments --rate 0 --server-cores 2 --duration 10s` | Payments per server core-second | 9470, 10794, 10912, 10302, 10012 | 10147\*, 10617, 11194, 10625, 9865 |
| | Payments/s | 50532, 57253, 58148, 54400, 52382 | 52228\*, 55737, 58784, 55938, 51264 |
| | p99, ms | 32, 22, 22, 24, 25 | 24\*, 24, 24, 24, 26 |
| | Slowest, ms | 109, 66, 62, 77, 64 | 87\*, 73, 64, 105, 91 |
| | Client CPU per payment, µs | 70, 70, 69, 72, 75 | 74\*, 70, 66, 71, 76 |
| `payments --rate 3000 --switch-interval 100ms --duration 10s` | p99 of the pause, ms | 8.0, 6.6, 7.0, 8.4, 11.4 | 8.7\*, 7.0, 8.8, 9.1, 9.5 |
| | Longest pause, ms | 8.2, 8.2, 7.2, 8.7, 16.8 | 15.6\*, 7.6, 10.8, 12.9, 12.4 |
| `storm --server-cores 2 --statement-interval 1.25s --idle-time 1s` | Slowest commit, ms | 64, 60, 132, 182, 97 | 51, 62, 47, 51, 58 |
| | Drain, ms | 449, 423, 457, 489, 529 | 580, 387, 535, 520, 485 |
| The kill, `--background-rate 20000` | Slowest in the kill, ms | 30, 21, 33, 38, 31 | 17, 21, 16, 28, 29 |
| | In the return | 22, 18, 19, 19, 23 | 26, 16, 18, 23, 20 |
| | `failover_ms` | 9, 9, 8, 13, 16 | 10, 9, 10, 16, 13 |
| The kill, `--background-rate 13500 --clients 3000` | Slowest in the kill, ms | 96, 66, 61, 105, 101 | 83, 58, 75, 79, 109 |
| | In the return | 82, 64, 39, 62, 54 | 48, 80, 106, 52, 101 |
| | `failover_ms` | 82, 57, 46, 71, 72 | 73, 57, 61, 54, 95 |

The kill is `failover --faults kill --fault-duration 3s --repeats 1 --settle-duration 2s --server-cores 2 --hot-payee-rate 20 --control-duration 2s`.

## Interactive Java payments, at c41a8df8

`clients/java/check.sh benchmark interactive RATE 6` ran beside the last series of pauses, and so had its steal time. It had six CPUs at 1,000/s, and ten when saturated.
The ranges of the server CPU and of the saturated rate do not overlap.

| Rate | Measure | Before | After | Ratio of the medians |
|---|---|---|---|---|
| 1,000/s | Server CPU per payment, µs | 1561, 1616, 1471, 1528 | 1854, 1811, 1842, 1838 | **1.19** |
| | p50, ms | 3.9, 4.5, 3.0, 3.4 | 5.6, 4.7, 7.1, 4.7 | **1.4** |
| | p99, ms | 10.1, 10.7, 6.7, 7.4 | 12.9, 20.6, 22.3, 10.2 | **1.9** |
| Saturated | Payments/s | 17291, 17652, 19136, 18131 | 16291, 17095, 15595, 16909 | **0.93** |
| | Server CPU per payment, µs | 369, 352, 334, 350 | 382, 368, 394, 378 | **1.08** |
| | p50, ms | 26.9, 26.6, 24.5, 25.8 | 29.6, 28.1, 30.8, 28.4 | 1.1 |
| | p99, ms | 62.7, 55.4, 52.1, 54.4 | 56.1, 54.0, 56.2, 56.1 | 1.0 |

That round [prevents a commit without its earlier statements](bugs/unchecked-token-of-begin-omits-statements.md), so it stays.
The ratio of Java to Go in [the performance page](../docs/performance.md#other-operations) was not measured again.
