# Runs on separate machines

All servers were two-core virtual machines with 8 GiB, in three zones, with 50 partitions and
66,667 accounts per node. The round trip was 2 ms or more. Traffic went through a tunnel that
uses each machine's own cores, and processors differed by up to a factor of two. Every figure is
from one run. Latencies are in milliseconds.

## Power loss

Three servers at `6652bcd`, and `verify --endpoints --duration 200s --seed 7 --workers 24`.
Faults were drawn for 150 s: 7 power losses of one node and 3 of all, 7 one-way cuts and 1 two-way
cut, 3 disks limited to 20 operations a second, and 2 pauses. The history passed, with 42,812
commits, 1,137 unknown outcomes and 981 switches.

## 9 and 60 machines

At commits from `950de2b` to `5bdf9b8`.

| Load | 9 machines | 60 machines |
|---|---|---|
| 250 payments/s per node: p50, p99, slowest | 8.4, 32, 120 | 13.5, 142, 3,125 |
| The same with `--hot-payee-rate 20` | | 11.7, 39, 92 |
| Server CPU per payment at that rate | 1.99 ms | 1.95 to 2.06 ms |
| Saturated, standard, per node | 914/s | 424/s |
| Saturated, one-shot, per node | 1,729/s | 1,184/s |
| Saturated, uniform payees, per node | 2,053/s | 1,374/s |

Cost per payment at the production rate is flat. Saturated throughput per node is not: it fell by
a third with uniform payees, against a target of 20%. Server CPU per payment rose from 0.39 to
0.52 ms. The likely cause is smaller batches, as a node had 10 peers and 7 drivers instead of at
most 6 and 2; that was not profiled. The standard workload falls further because its closed loop
piles up on a few payees.

A payee just under the threshold for `Add` is read for update 100 times a second. That needs the
lock to be held for less than 10 ms, and on this network a payment takes 11 to 13 ms. Its queue
then grows for as long as the run lasts. The threshold has to follow the latency, hence
`--hot-payee-rate`.

On 60 machines at 15,000 payments/s, one zone lost power for 12 s, and then another was cut off for
8 s. Balances verified, and so did a concurrent `verify` history. Of 825,734 payments 351 were
shed; p50 was 35, p99 416 and the slowest 1,827. A storm with a concurrent history passed as well;
see `handoff.md` for its latency.

## 600 machines

At `a51a6b0`: 30,000 partitions, 40,020,000 accounts, 60 four-core drivers at 2,500 payments/s each,
client rebuild off. All partitions had leaders at the first check after the start, 41 to 59 per node.
Loading took about 10 s.

| Run | Payments | Failed | p50 | p99 | Slowest | Switches | Pause p50, p99 | Other aborts than conflicts |
|---|---|---|---|---|---|---|---|---|
| Standard threshold, 22 s | 3,298,406 | 0 | 14.6 | 321 | 11,723 | 60 | 22, 56 | 2 |
| Threshold 20, 42 s | 6,301,456 | 0 | 13.4 | 102 | 2,120 | 120 | 25, 222 | 1 |
| Threshold 20, 65 s, with a storm and a crash | 9,747,749 | 0 | 12.6 | 71 | 2,992 | 179 | 19, 59 | 2 |

Afterwards all balances agreed with the 19,490,793 ledger rows of all runs. A payment cost 1.96 to
1.98 ms of server CPU, and the largest node had 319 MB resident.

The p99 target of 25 ms was missed. Known contributions:

- The round trip is twice the 1 ms that the target assumes. At 18,000 payments/s, single drivers
  already saw a p50 of 10 to 12 and a p99 of 38 to 89.
- Each run started new drivers, whose routes had no leaders, and one payment in three to eight was
  redirected. A node knows the leaders only of its own replicas.
- All drivers switch at the same instant, so switches came in bursts of 60.
- Machines went silent unasked in the first two rows' runs, which caused real failovers. With rebuild
  off, that would account for their three aborts; the last row's run includes the crash. The aborts
  were not traced to their partitions, so "no switch abort" is not shown.

The storm ran on a node that also carried its share of the payments, with commits at 1,500/s and
50 ms between probes. All 60,000 transactions survived, and the slowest commit took 548. The drain
took 9.4 s, and the overloaded node shed a prober's new transactions for up to 2.5 s.

The data was some tens of megabytes per node, far from the 33 GB
per node of a 20 TB deployment. Nothing here measures reads from disk at scale.
