# The build 7bdefc06 against 702112f

docs/performance.md has the throughput. The switch benchmarks alternated in the same way, three times each.

| Benchmark | Measure | 702112f | 7bdefc06 |
|---|---|---|---|
| `storm --server-cores 2` | Slowest commit, ms | 107, 95, 47 | 63, 65, 59 |
| | Drain, s | 2.0, 2.1, 0.8 | 0.9, 0.7, 1.1 |
| The active storm | Slowest commit, ms | 480, 586, 259 | 172, 89, 134 |
| | Drain, s | 3.0, 2.8, 1.9 | 1.1, 1.0, 1.2 |
| `double-switch` | Slowest commit, ms | 40, 42, 31 | 55, 26, 27 |

All transactions of the storms survived. The time limit of each run was too short for `large-txn` and the pause of planned switches, which were to follow.

Single runs of 7bdefc06:

- `large-txn --cleanup-duration 2s`, with 10% steal: 91 MB/s, a pause of 8.5 ms, 218 MB of extra memory, and a slowest small commit of 59 ms.
- `hot-range --server-cores 2`, with 15% steal: at least 97% goodput in every second, no abort, and a slowest payment of 7.0 s. It had no control, and the
  goodput was that high from the first second, so the measured capacity was probably too low and the run shows little.
- `overload --clients 3000 --factor 10 --duration 4s --accounts 50000 --hot-payee-rate 5 --flood-concurrency 0 --server-cores 2`: goodput 0.91, 0.83 in the worst
  2 s, recovery in 450 ms, and no unknown outcome. Only twice the capacity reached the client library; the driver refused the other arrivals.
- `regions --event blackhole --clients 220` had a payment of 1.5 s during its setup, before the fault, for an unknown reason.
