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

## Why throughput per node falls

The comparison above used different machines and a different concurrency per node. Here the same 60
machines ran either one cluster or five of 12, with 10 drivers, `--uniform-payees`, 256 payments in
flight per node, and fresh data. Three rounds of 12 s, at `f49fcfd`:

| Layout | Drivers per node | Payments/s per node | TCP segments per payment | Server CPU, ms | Shed |
|---|--:|---|---|---|---|
| Five of 12, two drivers each | 2 | 2,411, 2,386, 2,354 | 15.6 to 16.2 | 0.34 | 7 to 9% |
| Five of 12, each driver on all | 10 | 2,010, 1,969, 1,962 | 20.6 to 20.9 | 0.37 | 9 to 10% |
| One of 60 | 10 | 1,810, 1,764, 1,754 | 25.4 to 25.9 | 0.39 | 11 to 13% |

The loss is 25%. Most of it comes with the number of clients per node, and the cluster's size adds
10%. Both spread the same messages over more connections, so fewer share a packet. On a saturated node,
the server had 36% of the machine, and the tunnel, the kernel's workers and stolen time had 50%.
At the production rate hardly any messages share a packet, which is why its cost is flat.

The closed loop also waits for the slowest node. One took 2.5 times the CPU of another for the same
work, and the nodes that shed most changed from minute to minute.

| Attempt, one run each unless stated | Result | Kept |
|---|---|---|
| At least 2 or 5 ms between turns of a busy loop | 1,310 and 1,300; 1,380 and 1,210; against 1,050 and 1,320 without. Within the noise | No |
| 20 drivers instead of 10 | Losses of 18, 25 and 27% at three concurrencies, so the drivers were not the limit | |
| Fewer leaders on a node that sheds more than the others | Two such nodes went from 50 to 32 and 33 leaders, and one from 26,366 refusals in 5 s to 341. Its effect on throughput was not measured alone | Yes |
| Pausing flushes and compactions on few cores, 150 s | 60 machines: 1,324 to 1,360/s, and 169,000 to 72,000 shed. Five of 12: 1,728 to 1,767/s, and 134,000 to 62,000 shed | Yes |

The first pacer also slowed bulk writes, by 5 to 18% and with 60 MB more memory. It now stops above
16 MiB/s of writes.

## The p99 was the placement controller

At 250 payments/s per node on 60 machines, the p99 of successive runs was 103, 177 and 215 ms, even
with uniform payees and without switches, while a bare round trip had a p99 of 7 to 9. A series per
second showed a spike to 400 ms every 3 s. Each round of the controller made every node estimate the
size of all its leaders, eight spans each, and Pebble decodes a table's properties for each span that
it overlaps. That was 25% of the server's CPU, and grew with the number of tables. Hot payees and the
disks had been the suspects.

An estimate now takes three spans, and old ones are renewed one at a time with 1% of a core.

| 60 machines, 15,000 payments/s, 10,000 switches an hour | p50 | p99 | Slowest |
|---|--:|--:|--:|
| `--hot-payee-rate 20`, before | 10 to 13 | 98 to 106 | 336 |
| After | 13 | 43 | 171 |
| Standard threshold, before | 10 to 12 | 125 to 148 | 5,652 |
| After | 12 | 51 | 6,894 |

The 600-machine run had the same estimates, but has not been repeated. What remains is close to three
round trips with that tail. A payee just below the standard threshold still has a growing queue.

At `f49fcfd`, 75 s with a storm and a crash had no failed payment and no switch abort among 1,125,070
payments and 207 switches. The one abort was confirmed as a failover. The storm's own slowest commit
took 705 ms, and the slowest other payment 1,032 ms during the storm and 1,190 at the crash.

Then `verify --endpoints` ran as well, through a storm, the power loss of one zone for 12 s and a cut
of another for 8 s. The history and all balances verified, and none of 1,650,254 payments failed. 160
aborts were confirmed failovers. Three more, at the end of the cut, each had a failover on one partition and
no answer from the other, and count as switch aborts. `verify` itself raised the median from 12 to 36
ms, probably because its snapshots pin many partitions. On that loaded cluster the storm took 9.5 s, its
open transactions committed within 974 ms, and new ones were refused for 2.8 s and took up to 4.4 s.

## With the background copy

The same 60 machines ran all of these, with a round trip of 3 ms. The first two rows are from 6f2d444, and the others from
2ec1656. All balances verified, no payment failed, and every storm kept its 60,000 transactions.

| 15,000 payments/s, 10,000 switches an hour, threshold 20 | Payments | p50 | p99 | Slowest | Drain | The storm's slowest |
|---|--:|--:|--:|--:|--:|--:|
| Nothing else | 451,023 | 11 | 39 | 113 | | |
| The standard threshold | 449,606 | 12 | 51 | 7,426 | | |
| A storm and a crash | 1,124,467 | 12 | 46 | 894, at the crash | 556 | 194 |
| A storm and `verify` | 823,481 | 14 | 48 | 281 | 415 | 148 |
| A storm and the earlier `verify`, with wide snapshots | 1,200,577 | 30 | 104 | 1,322; 283 around the drain | 858 | 218 |
| Three `verify` runs; power loss of one zone for 12 s, and a cut of another for 8 s | 1,726,717 | 14 | 119 | 1,776 | | |

All five histories passed. The fifth row repeats the run above that took 9.5 s and 4.4 s; `snapshots.md` explains its
load. The last row had a storm too, which stopped before its drain because `verify` had moved one of its leaders. That
row's 76 lost contexts were 74 confirmed failovers, and two with a failover on one partition and no answer from the other.
The crash cost one, and no other row had any.

Saturated with uniform payees, five clusters of 12 committed 2,223, 2,274 and 2,266 payments/s per node, and one of 60
committed 1,671, 1,655 and 1,581. The loss is 27%. These are commits divided by 12 s, since deferred retries now end up
to 10 s after the run.

### The floor of the p99

A 200-byte echo ran beside the payments on 12 machines, three round trips in a row, which is what a payment needs.

| Load | Three round trips: p50, p99 | Payments: p50, p99 |
|---|---|---|
| None | 5.7, 18 | |
| Threshold 20, twice | 4.7, 17; 6.4, 35 | 8.0, 36; 12, 52 |
| Uniform payees | 5.7, 20 | 8.8, 36 |
| The same on one partition | 5.0, 18 | 7.1, 30 |

The network and the hosts' scheduling alone take 17 to 35 ms of the target's 25. The product adds 12 to 19 ms at that percentile.

Connections between nodes carry data one way, so the kernel acknowledges most messages with a packet of its own.
Clearing `TCP_QUICKACK` before each read (b02cfa0) saved about 10% of the packets. Three alternating pairs suggested a p50 of 9.6
instead of 14.7, but a fourth and fifth in another order did not. Toggling it every second within one run gave a p50 of 7.6
against 7.8, a p99 of 34 against 33, and 1% more at saturation. It was removed. On these machines, only that method separates
a change from the noise.
