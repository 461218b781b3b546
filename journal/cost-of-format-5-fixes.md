# The cost of the fixes in format version 5

Each table compares 1adb5090 with the named commit, alternately, on a 32-core machine that ran nothing else. Every run verified, no payment failed, and no switch aborted a transaction. The journal of each fix has its own gain.

## Three replicas

Two benchmarks ran at once, on 16 CPUs each. The values are in the order of the runs. An asterisk marks over 5% of steal time.

| Benchmark | Measure | 1adb5090 | a2f8dd4f | 1adb5090 | e3c45d50 |
|---|---|---|---|---|---|
| `payments --rate 3000 --switch-interval 100ms` | p99 of the pause, ms | 6.9, 5.1, 5.8 | 7.2, 6.2, 6.7 | 4.8, 5.9, 6.7 | 6.8, 6.4, 6.0 |
| Active `storm --server-cores 2` | Slowest commit, ms | 76, 67, 84 | 82, 84, 61 | 100, 51, 57* | 160*, 75, 57 |
| | Drain, ms | 712, 793, 816 | 816, 658, 704 | 702, 750, 1,064* | 1,326*, 611, 712 |
| `double-switch` | Slowest commit, ms | 26, 37, 18 | 34, 25, 20 | 42, 17, 25 | 32*, 22, 20 |
| `hot-account` | Thousand credits/s | 36.8, 38.1, 36.8 | 35.7, 37.0, 38.6 | 39.8, 43.7, 34.6* | 30.3*, 38.1, 42.5 |
| `failover` at 60% | Slowest payment after a kill, ms | 64, 71, 94 | 49, 55, 75 | 163, 71, 83 | 113*, 53, 74 |
| | After a pause, ms | 863, 787, 700 | 607, 749, 758 | 580, 624, 562 | 661*, 592, 603 |
| `large-txn` | Pause, ms | | | 6.9, 6.6, 5.5 | 8.0*, 3.5, 5.0 |
| | Extra memory, MB | | | 190, 191, 178 | 188*, 197, 187 |
| | Slowest small commit, ms | | | 39, 35, 44 | 44*, 50, 79 |
| `payments --rate 0 --partitions 150 --server-cores 2` | Payments per core-second | 8,001, 9,011, 8,105 | 7,942, 8,380, 9,028 | 9,439, 9,947, 7,893* | 7,686*, 8,581, 8,253 |

The last cell looked like a loss of 13%, so that benchmark was repeated alone, six times each and without steal time. The median was 9,072 (8,043 to 9,737) before, and 8,855 (8,220 to 9,489) at e3c45d50: 2.4% lower, and within the spread. The idle storm and the debits were not measured.

## Five replicas in three cities

`regions --event blackhole --clients 200 --control-duration 8s --fault-duration 8s --settle-duration 2s`, with at most 1% of steal time. All 60,000 open transactions survived.

| Phase | Measure, ms | 1adb5090 | b65553f2 |
|---|---|---|---|
| Control | p50; p99 | 28; 41–42 | 27–28; 41–42 |
| Loss of a city | p50 | 13–15 | **43–44** |
| | Slowest | 1,383–1,505 | 1,366–1,521 |
| Partial return | p99 | 150–209 | **265–401** |
| | Slowest | 300–459 | 478, **1,098** and 510 |

The higher median is the price of the third copy: every response then waits for the city that is 30 ms away. The partial return is slower in all three runs, and once missed its target of 1 s. That is untraced.

## Leads that nobody has followed

Model testers read these in the changed code, or saw them once.

- A round trip of 3 s made a crash and restart of another node cost 20 s, against 10 s at 1adb5090, in one run each.
- A transaction that has expired and is older than the retention now gets an unknown outcome at its commit, instead of an abort.
- The clocks' peak never falls, so after most clocks were far ahead, a client can advance an idle partition to it.
- If all round trips exceed 700 ms, a new process can follow one peer's slow clock.
- A shared survey for unsafe recoveries counts failed calls as answers, and failed surveys of the ranges run one after another. 30,000 status queries for absent partitions still delayed a payment by 1.3 s on shared CPUs.
- A clone beside its original could make both start generations of an archive without end.
- A restore's boundary and an unsafe recovery use unclamped clocks, which the partitions' clocks may then follow.
- With 270 ms between nodes and continuous switches, snapshots and scans time out after 40 s. They took up to 39 s at 1adb5090.
