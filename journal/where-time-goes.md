# Where the time goes at full size

## Questions

The main job takes about 180 cores for its servers alone, so one machine cannot run it.

1. A rehearsal on a twentieth of the machines: does the measurement work there, can four nodes share a machine, and how many payments does one driver's network carry?
2. On 600 nodes: how far is a payment from the bare round trips and syncs of the same machines, what do the machines do meanwhile, and who is last in each phase?
3. Do the fixes for lost handoffs, slow clients and slow links remove the failures of [the earlier runs](full-scale.md)?
4. A second rehearsal on 36 nodes: the admission, the client's congestion limit and the elections have changed since the first table, and have only run on one machine. Do they fail or delay payments on separate, uneven machines?
5. On 600 nodes, after the last fixes: does any payment fail, is any abort due to a switch, does the feed still lag beside the large commit, and do two saturated drivers still delay the others at twice the load?
6. That run had twice the steal time of the first, two of its machines became unreachable, and it could not verify its data. Does the same build verify, and meet the targets, on another set of machines?

## Method

`e2e/fullsize` ran the job, and its `report.py` printed the tables below; docs/benchmarks.md has the steps. Beside the payments, each driver made 20 *bare payments* a second: a read at a random server machine, and then a commit that waits for that machine's sync and for the first of two others'. A fifth use two machines. They share the cores, the network and the disks with the real ones, and do nothing else, so they are the **limit** of a payment's latency here.

| | Rehearsal | Full size |
|---|---|---|
| Build | 8d3b8301 with the phase counters | 56ef28eb |
| Nodes, four on each six-core machine, in three zones | 36 | 600 |
| Partitions; accounts | 1,800; 2.4 million | 30,000; 40 million |
| Three-core drivers; feed readers | 6; 1 | 90; 14 |
| Payments/s, with `--hot-payee-rate 2` and no client rebuild | 9,000 | 150,000 |

The crash is a power loss of one machine with four nodes. The zone is cut off, loses its power 8 s later, and restarts after 25 s. **Both runs were disturbed:** steal time was a sixth of the servers' busy time at full size, and up to 76% on single machines. The machines differ in speed, and their network is a tunnel that uses their own cores. Each size ran once.

The rehearsal failed no payment, and showed that four nodes fit on a machine. It also found that the large transaction needs 100 s, and that a cut scrape killed the sampler.

## The first table: 56ef28eb, before the work on saturation

63,060,208 payments committed in 420 s, and **none failed**. The balances, the ledger and all 14 parts of the feed verified.

| Measure | Result | Limit | How the limit was counted |
|---|---|---|---|
| Typical payment outside the faults | 12.5 to 16.5 ms | 12.3 to 14.7 ms | The bare payments of the same phase. The ratio is 1.0 to 1.2 |
| Its p99 | 62 to 100 ms | 67 to 99 ms | The same. The ratio is 0.8 to 1.1, since slow nodes give up their leaders, and bare payments avoid no machine |
| The slowest outside the faults | **1.47 s** (target 1 s) | | It was the only one of 84 intervals above 1 s, apart from the zone's loss |
| The slowest in the crash; in the zone's loss | 0.59 s; 1.51 s | 0.5 to 0.75 s | The failure detector's 450 to 700 ms, an election and a rerun |
| Server CPU per payment, with the feed | 1.14 to 1.28 ms | 0.6 ms | A minimal replicated payment at 250/s per node, measured earlier on one machine, without a feed |
| Storm of 60,000: drain; slowest commit | 1.7 s; 128 ms | | All survived. The bare bandwidth was not measured |
| 500 MB across three switches: write; pause | 27 s; 47 ms | | Committed. The same |
| Lag of the feed: median; beside that commit | 0.5 s; **43 s** | | Two readers also lagged by 26 and 32 s when their initial scans ended |

The drivers' 1,136 switches paused for 19 ms at the median and 87 ms at p99. The nodes counted 69,000 planned switches in all, and none of the 13,477 takeovers without a handoff in their logs gave another reason than a lost leader. 1,153 attempts lost their context, and were rerun. The benchmark attributes 1,138 to a failover, and **counts 15 as switch aborts** because it could not date the term of their second partition. Each of the 15 had a failover on its first, within two seconds of the crash or the cut.

### Payments, ms

| Phase | Per second | Failed | p50 | p99 | Slowest | Bare p50 | Bare p99 | p99 by driver: 50% / 90% / last | Last driver |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 149,828 | 0 | 14.9 | 99.8 | 1,471 | 14.7 | 94.5 | 71.8 / 99.5 / 333 | 150 (6% steal) |
| large transaction | 149,935 | 0 | 13.6 | 82.0 | 992 | 13.5 | 86.9 | 55.8 / 120 / 367 | 196 (30% steal) |
| storm | 150,054 | 0 | 12.5 | 61.5 | 667 | 12.3 | 67.2 | 48.6 / 66.7 / 270 | 235 (59% steal) |
| restart 0 | 149,994 | 0 | 15.4 | 76.5 | 696 | 13.6 | 77.4 | 63.7 / 80.6 / 300 | 235 (64% steal) |
| restart 1 | 150,009 | 0 | 15.7 | 82.9 | 492 | 14.0 | 98.5 | 68.5 / 86.9 / 224 | 235 (57% steal) |
| restart 2 | 149,894 | 0 | 16.5 | 81.9 | 865 | 13.7 | 87.1 | 68.0 / 84.4 / 283 | 235 (56% steal) |
| crash | 150,058 | 0 | 16.3 | 82.3 | 591 | 13.8 | 82.6 | 61.8 / 75.0 / 313 | 193 (60% steal) |
| crash return | 150,050 | 0 | 15.6 | 72.5 | 554 | 13.7 | 82.6 | 58.2 / 79.8 / 291 | 202 (56% steal) |
| zone loss | 149,937 | 0 | 16.4 | 211 | 1,509 | 13.7 | 80.2 | 196 / 215 / 449 | 213 (65% steal) |
| zone return | 149,979 | 0 | 15.7 | 82.4 | 834 | 13.3 | 86.6 | 70.9 / 82.6 / 483 | 187 (66% steal) |

### Steps in the client, mean ms

| Phase | Typical: driver | retries | read | commit | Slowest 1%: driver | retries | read | commit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 0.34 | 0.01 | 3.3 | 8.1 | 5.5 | 0.06 | 43.0 | 58.7 |
| large transaction | 0.35 | 0.00 | 3.3 | 7.9 | 5.8 | 0.02 | 44.7 | 56.6 |
| storm | 0.34 | 0.00 | 3.3 | 7.8 | 1.5 | 0.01 | 17.4 | 30.3 |
| restart 0 | 0.34 | 0.00 | 3.5 | 8.0 | 3.1 | 0.03 | 37.5 | 57.5 |
| restart 1 | 0.35 | 0.00 | 3.6 | 8.0 | 3.0 | 0.03 | 36.1 | 60.8 |
| restart 2 | 0.47 | 0.00 | 6.9 | 14.7 | 2.8 | 0.06 | 37.2 | 66.8 |
| crash | 0.48 | 0.00 | 6.9 | 14.7 | 4.3 | 0.11 | 42.3 | 53.6 |
| crash return | 0.35 | 0.00 | 3.5 | 8.0 | 3.3 | 0.03 | 37.7 | 54.5 |
| zone loss | 0.49 | 0.00 | 5.8 | 15.8 | 2.3 | 11.9 | 219 | 60.2 |
| zone return | 0.34 | 0.00 | 3.5 | 8.0 | 3.5 | 0.02 | 34.6 | 59.0 |

### Phases on a leader, mean ms

| Phase | admission | queue | lock_wait | execution | replication | idle | One sync | Slow, % | Their phases | Switches | Failovers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 0.01 | 0.17 | 0.03 | 0.00 | 6.7 | 5.8 | 1.9 | 0.23 | 4.3 / 5.7 / 3.1 / 0.00 / 42.8 / 101 | 5,105 | 0 |
| large transaction | 0.01 | 0.13 | 0.02 | 0.00 | 5.9 | 5.2 | 1.7 | 0.14 | 2.4 / 2.0 / 2.6 / 0.69 / 27.0 / 125 | 7,123 | 0 |
| storm | 0.01 | 0.11 | 0.02 | 0.00 | 5.4 | 88.4 | 1.5 | 0.93 | 0.30 / 0.38 / 0.13 / 0.00 / 6.7 / 9,073 | 2,601 | 0 |
| restart 0 | 0.01 | 0.19 | 0.03 | 0.00 | 6.4 | 5.6 | 1.7 | 0.12 | 3.6 / 4.2 / 2.7 / 0.00 / 41.6 / 89.3 | 12,469 | 0 |
| restart 1 | 0.01 | 0.21 | 0.03 | 0.00 | 6.7 | 5.6 | 1.8 | 0.19 | 2.7 / 5.2 / 2.8 / 0.00 / 75.7 / 55.2 | 17,223 | 0 |
| restart 2 | 0.01 | 0.26 | 0.03 | 0.00 | 6.8 | 5.9 | 1.8 | 0.23 | 3.8 / 8.6 / 3.8 / 0.00 / 94.4 / 61.8 | 17,164 | 0 |
| crash | 0.02 | 0.24 | 0.03 | 0.00 | 6.5 | 5.9 | 1.8 | 0.12 | 8.9 / 5.9 / 2.9 / 0.00 / 41.4 / 82.3 | 1,229 | 305 |
| crash return | 0.01 | 0.20 | 0.03 | 0.00 | 6.3 | 5.6 | 1.8 | 0.09 | 3.1 / 3.3 / 5.1 / 0.00 / 55.2 / 81.1 | 3,019 | 0 |
| zone loss | 0.25 | 0.31 | 0.06 | 0.00 | 9.2 | 5.7 | 1.8 | 0.79 | 27.5 / 5.3 / 4.0 / 0.00 / 43.0 / 83.1 | 1,130 | 12,983 |
| zone return | 0.02 | 0.26 | 0.03 | 0.00 | 6.8 | 5.6 | 1.7 | 0.14 | 5.9 / 10.4 / 3.0 / 0.00 / 45.7 / 79.7 | 1,876 | 0 |

### Cores of the servers, %

| Phase | User | System | Probes | Other | Steal | Disk wait | Idle | Run queue | µs per payment | Segments per payment | Resent, % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 11.4 | 7.9 | 0.73 | 29.8 | 10.7 | 4.2 | 35.3 | 20.2 | 1,153 | 62.5 | 0.01 |
| large transaction | 11.5 | 7.6 | 0.71 | 30.7 | 9.1 | 4.0 | 36.4 | 18.6 | 1,139 | 63.9 | 0.00 |
| storm | 11.6 | 7.4 | 0.70 | 31.5 | 7.8 | 3.9 | 37.1 | 17.7 | 1,137 | 65.0 | 0.00 |
| restart 0 | 11.6 | 7.3 | 1.1 | 29.8 | 9.3 | 4.2 | 36.7 | 19.3 | 1,126 | 59.9 | 0.00 |
| restart 1 | 11.7 | 7.4 | 1.1 | 29.4 | 10.1 | 4.2 | 36.1 | 20.1 | 1,138 | 58.9 | 0.01 |
| restart 2 | 12.1 | 7.8 | 1.1 | 29.2 | 9.5 | 4.2 | 36.1 | 21.8 | 1,189 | 58.3 | 0.00 |
| crash | 12.4 | 7.7 | 1.1 | 28.7 | 9.2 | 3.9 | 36.9 | 21.4 | 1,203 | 59.3 | 0.00 |
| crash return | 12.5 | 7.8 | 1.1 | 29.2 | 9.3 | 4.0 | 36.1 | 21.3 | 1,209 | 60.5 | 0.00 |
| zone loss | 10.5 | 5.8 | 0.66 | 20.2 | 6.6 | 2.5 | 53.9 | 17.2 | 993 | 39.5 | 0.07 |
| zone return | 13.5 | 8.3 | 1.2 | 28.2 | 9.0 | 4.5 | 35.4 | 25.3 | 1,283 | 58.6 | 0.00 |

### Cores of the drivers, %

| Phase | User | System | Probes | Other | Steal | Disk wait | Idle | Run queue | µs per payment | Segments per payment | Resent, % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 8.4 | 7.2 | 0.66 | 23.7 | 8.5 | 0.00 | 51.4 | 16.5 | 282 | 15.0 | 0.01 |
| large transaction | 8.4 | 6.0 | 0.66 | 23.8 | 8.8 | 0.00 | 52.3 | 15.6 | 260 | 15.0 | 0.01 |
| storm | 8.4 | 5.8 | 0.64 | 24.0 | 7.1 | 0.00 | 54.1 | 14.4 | 256 | 15.0 | 0.01 |
| restart 0 | 8.6 | 5.9 | 0.66 | 23.8 | 8.5 | 0.00 | 52.5 | 15.4 | 261 | 14.5 | 0.01 |
| restart 1 | 8.7 | 5.9 | 0.66 | 23.6 | 9.7 | 0.00 | 51.4 | 16.1 | 262 | 14.5 | 0.01 |
| restart 2 | 8.7 | 5.9 | 0.66 | 23.3 | 9.9 | 0.00 | 51.6 | 15.9 | 263 | 14.4 | 0.01 |
| crash | 8.7 | 5.9 | 0.66 | 23.4 | 10.2 | 0.00 | 51.2 | 16.3 | 262 | 14.3 | 0.01 |
| crash return | 8.9 | 5.9 | 0.67 | 23.5 | 9.7 | 0.00 | 51.4 | 16.1 | 267 | 14.4 | 0.01 |
| zone loss | 9.1 | 6.0 | 0.57 | 23.4 | 9.7 | 0.00 | 51.2 | 16.8 | 272 | 14.3 | 0.31 |
| zone return | 8.7 | 5.9 | 0.73 | 23.6 | 8.3 | 0.00 | 52.8 | 15.3 | 262 | 14.3 | 0.01 |

### Completion, s

| Step | Count | 50% | 90% | Last | Last machines |
|---|--:|--:|--:|--:|--:|
| load | 90 | 5.2 | 6.3 | 8.4 | 231 (53% steal), 198 (43% steal), 213 (59% steal) |
| zone 0: no leaders | 189 | 0.41 | 0.43 | 0.69 | 23 (69% steal), 41 (2% steal), 32 (7% steal) |
| zone 0: exited | 200 | 0.54 | 0.59 | 0.80 | 23 (65% steal), 46 (61% steal), 26 (43% steal) |
| zone 0: recovered | 200 | 1.6 | 2.5 | 5.0 | 26 (43% steal), 23 (65% steal), 46 (61% steal) |
| zone 0: followers current | 12 | 2.8 | 3.6 | 3.6 | 126 (19% steal), 103 (6% steal), 112 (16% steal) |
| zone 1: no leaders | 179 | 0.41 | 0.43 | 0.81 | 52 (58% steal), 57 (41% steal), 84 (15% steal) |
| zone 1: exited | 200 | 0.43 | 0.47 | 0.64 | 99 (60% steal), 58 (36% steal), 57 (29% steal) |
| zone 1: recovered | 200 | 1.8 | 2.6 | 4.6 | 99 (60% steal), 60 (17% steal), 74 (19% steal) |
| zone 1: followers current | 3 | 3.0 | 3.2 | 3.2 | 136 (2% steal), 131 (1% steal), 101 (10% steal) |
| zone 2: no leaders | 179 | 0.41 | 0.60 | 1.0 | 123 (2% steal), 101 (23% steal), 141 (23% steal) |
| zone 2: exited | 200 | 0.61 | 0.66 | 0.92 | 125 (31% steal), 147 (41% steal), 134 (45% steal) |
| zone 2: recovered | 200 | 2.0 | 2.8 | 5.4 | 125 (31% steal), 147 (41% steal), 134 (45% steal) |
| zone 2: followers current | 25 | 5.2 | 5.4 | 5.4 | 84 (12% steal), 65 (12% steal), 49 (12% steal) |
| crash: all leaders known | 19 | 1.0 | 4.2 | 4.5 | 23 (76% steal), 119 (5% steal), 147 (35% steal) |
| crash return: recovered | 4 | 3.8 | 3.8 | 3.8 | 77 (0% steal) |
| crash return: followers current | 39 | 3.8 | 3.8 | 4.0 | 29 (8% steal), 41 (3% steal), 49 (16% steal) |
| zone loss: all leaders known | 304 | 1.8 | 2.0 | 2.3 | 89 (46% steal), 142 (5% steal), 147 (38% steal) |
| zone return: recovered | 200 | 3.2 | 6.2 | 19.2 | 23 (69% steal), 17 (73% steal), 26 (48% steal) |
| zone return: followers current | 383 | 4.5 | 12.4 | 16.8 | 73 (28% steal), 87 (7% steal), 112 (6% steal) |
| verify | 90 | 23.6 | 27.0 | 37.6 | 191 (36% steal), 195 (14% steal), 165 (10% steal) |

### How to read them

- Bare payments took 8.8 ms (p99 58 ms) before the load began. They omit the driver's wake-up, 0.3 ms of a typical payment.
- *Typical* is the latency class of the median, and *slowest 1%* every class from that of the p99. Classes double, so a median just above 16 ms doubles that row.
- A leader's `idle` is the time between two requests: the network and the client. The storm's open transactions dominate it in their phase. *Their phases* are those of the transactions above 100 ms, in the order of the columns.
- *Other* is the machine's busy time outside the measured programs, which is the tunnel and the kernel's network threads. *Run queue* is the time in which a thread of the program waited for a core, and overlaps the other columns. The segments are all of the machine's, so they include the tunnel's own.
- Completion counts nodes, or drivers for the load and the verification, from the start of the phase or from the SIGTERM. Gauges were read every 0.2 s. A node that showed no change is not counted. *Leaders known* covers followers too, and was later than the slowest payment.

## What it shows

**A payment waits for the network.** Of a typical 11.7 ms, 3.3 are the read's round trip and 8.1 the commit, which is another round trip, one to a follower, and a sync of 1.9 ms. It waits 0.17 ms for the event loop, 0.03 ms for locks and 0.01 ms for a permit. No change of coordination can gain more than a few percent, apart from dropping a round trip, which `Apply` already does.

**The machines compute little.** Their nodes use 19% of the cores, the tunnel 30%, and 11% is stolen. By profiles of 15 nodes in the steady phase, the 1.15 ms of a payment are:

| Computing | Scheduling and polling | Socket calls | Disk calls | The feed's own code | Collection, scrapes |
|--:|--:|--:|--:|--:|--:|
| 600 µs | 170 µs | 160 µs | 130 µs | 65 µs | 20 µs |

A saturated payment costs 145 µs in all, so the same code probably runs on cold caches here. The tunnel adds 1.8 ms, which follows the number of packets.

**The last ones were on starved machines.** In every phase but the first two, the last driver had 56 to 66% of steal time, and the last nodes to exit or recover mostly had 40 to 73%. After the zone's return, half of its nodes had recovered in 3 s and 90% in 6 s, but the last took 19 s, at 69%. The payments above 1 s in the steady phase fell into an interval in which two servers with 59 and 64% had syncs of 11 and 20 ms, and most of the slow replications. Between 17 and 50 nodes were reported as overloaded at any time outside the zone's loss, and 749 verdicts of a contended CPU moved their leaders away. That mechanism already is "move the slow ones' work"; what remains is the second or two until its verdict.

## Twice the load

The same cluster then ran 300,000 payments/s for 25 s, without the feed's readers. **None of 7.6 million failed,** and the data verified. The median was 31 ms, the nodes used 24% of their machines' cores, and 31% stayed idle.

Two drivers with 40% of steal time saturated their own tunnels. Their medians rose to 2.5 and 3.1 s, their slowest payment took **24.5 s**, and 685 of their attempts timed out. Among the other 88 drivers, the p99 was 237 ms, but 1,700 payments took over 4 s and the slowest **17.6 s**, almost all of it in the read. The leaders' slow transactions waited for permits, for locks and for their clients, not for replication. Each slow driver sent a node only five transactions a second, which is the known gap in the detection of slow clients. So the first thing to break at this size is still a client's own link.

## The earlier faults

None of those of [full-scale.md](full-scale.md) came back at 150,000 payments/s: no handoff was lost, all three drains of a zone were accepted, and the lost zone's partitions served throughout, also beside machines with 70% of steal time. That is one run, on machines that were less starved on average.

## The second table: e7fbfaa9, after the last fixes

The method is the same. A rehearsal on 36 nodes, at 0d761e29, failed none of 3.8 million payments. Its slowest took 0.4 s outside the faults and 1.1 s in the zone's loss, and its feed lagged by 12 s beside the large commit.

Two runs at full size followed, a quarter of an hour apart. **The hosts were much busier than for the first table,** so the tables do not compare the builds. Steal took 23 to 26% of the servers' cores in the steady phase instead of 11%, and a bare payment without load took 18 to 19 ms instead of 8.8. The earlier build did not run on these machines. This section has the second run, and [the next](#the-run-that-did-not-recover) has the first and worse one.

63,069,182 payments committed, and **7,899 failed,** all in one starved driver; 19 of their outcomes were unknown. The balances, the ledger and all 14 parts of the feed verified.

| Measure | Result | Limit | How the limit was counted |
|---|---|---|---|
| Typical payment outside the faults | 21 to 34 ms | 18 to 32 ms | The bare payments of the same phase. The ratio is 1.0 to 1.2 |
| Its p99 | 283 to 732 ms | 205 to 268 ms | The same. The ratio is 1.4 to 1.8, but **3.2 and 2.3** in the two phases in which that driver saturated |
| The slowest outside the faults | **37 s,** and **19 s** in the other drivers (target 1 s) | | |
| The slowest in the crash; in the zone's loss | 2.2 s; **4.4 s** (target 3 s) | 0.5 to 0.75 s | As above. The crashed machine was degraded and led nothing, so the crash caused no failover |
| Server CPU per payment, with the feed | 1.17 to 1.40 ms | 0.6 ms | As above |
| Storm of 60,000: drain; slowest commit | 3.1 s; 451 ms | | All survived. Its driver had 69% of steal time |
| 500 MB across three switches: write; pause | 29 s; 70 ms | | Committed |
| Lag of the feed: median; beside that commit | 0.8 s; 16 s | | Also 11 to 18 s for all readers while that driver saturated, and 33 and 36 s for two after their initial scans |

The benchmark counts **3,277 switch aborts,** which is every abort that is neither a conflict nor traced to a failover. 3,210 were in the saturated driver and 66 in one other, and nearly all were timeouts and cancellations. 375 attempts lost their context, and 358 of those were traced to a failover. One more had a failover on one of its partitions. The saturated driver's 16 are not traced. The 12,213 takeovers without a handoff in the collected logs all gave a lost leader as their reason.

### Payments, ms

| Phase | Per second | Failed | p50 | p99 | Slowest | Bare p50 | Bare p99 | p99 by driver: 50% / 90% / last | Last driver |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 149,802 | 0 | 33.5 | 450 | 10,789 | 32.0 | 268 | 213 / 466 / 9,585 | 176 (61% steal) |
| large transaction | 150,030 | 0 | 27.9 | 340 | 18,235 | 27.7 | 229 | 182 / 390 / 12,820 | 225 (41% steal) |
| storm | 149,990 | 0 | 25.3 | 283 | 19,284 | 25.5 | 206 | 160 / 297 / 18,137 | 225 (73% steal) |
| restart 0 | 149,970 | 0 | 23.5 | 359 | 9,658 | 21.4 | 205 | 158 / 236 / 5,648 | 225 (74% steal) |
| restart 1 | 149,859 | 525 | 20.9 | 732 | 30,917 | 18.5 | 227 | 167 / 216 / 19,628 | 230 (54% steal) |
| restart 2 | 150,238 | 7,374 | 20.9 | 474 | 37,388 | 17.9 | 206 | 196 / 236 / 31,621 | 230 (59% steal) |
| crash | 149,861 | 0 | 20.3 | 253 | 2,175 | 18.0 | 169 | 134 / 208 / 1,453 | 230 (64% steal) |
| crash return | 149,821 | 0 | 19.1 | 197 | 1,384 | 17.5 | 147 | 112 / 176 / 786 | 230 (65% steal) |
| zone loss | 150,020 | 0 | 24.7 | 546 | 4,448 | 19.0 | 155 | 413 / 574 / 3,813 | 225 (72% steal) |
| zone return | 149,979 | 0 | 19.6 | 188 | 1,658 | 17.1 | 153 | 135 / 183 / 969 | 170 (61% steal) |

### Steps in the client, mean ms

| Phase | Typical: driver | retries | read | commit | Slowest 1%: driver | retries | read | commit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 1.2 | 0.01 | 14.1 | 29.9 | 55.1 | 4.6 | 593 | 205 |
| large transaction | 0.60 | 0.00 | 6.7 | 15.8 | 28.7 | 0.61 | 823 | 163 |
| storm | 0.63 | 0.00 | 6.7 | 15.6 | 18.9 | 0.47 | 2,003 | 136 |
| restart 0 | 0.57 | 0.00 | 6.8 | 15.4 | 53.0 | 1.3 | 485 | 188 |
| restart 1 | 0.60 | 0.00 | 7.0 | 15.0 | 228 | 219 | 3,142 | 736 |
| restart 2 | 0.59 | 0.00 | 6.9 | 15.1 | 169 | 194 | 2,698 | 474 |
| crash | 0.59 | 0.00 | 6.9 | 15.1 | 18.9 | 0.20 | 116 | 113 |
| crash return | 0.58 | 0.00 | 6.8 | 15.0 | 16.8 | 0.26 | 103 | 103 |
| zone loss | 0.57 | 0.00 | 6.0 | 16.3 | 11.4 | 10.6 | 731 | 130 |
| zone return | 0.56 | 0.00 | 6.7 | 15.3 | 7.5 | 0.23 | 97.9 | 107 |

### Phases on a leader, mean ms

| Phase | admission | queue | lock_wait | execution | replication | idle | One sync | Slow, % | Their phases | Switches | Failovers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 11.3 | 0.62 | 0.35 | 0.00 | 14.7 | 17.6 | 3.9 | 5.4 | 205 / 4.3 / 5.1 / 0.00 / 43.0 / 114 | 7,840 | 12 |
| large transaction | 11.1 | 0.49 | 0.17 | 0.00 | 12.8 | 13.7 | 3.4 | 3.7 | 296 / 4.1 / 2.8 / 0.03 / 41.7 / 92.0 | 12,657 | 0 |
| storm | 21.6 | 0.42 | 0.12 | 0.00 | 11.3 | 33.0 | 3.2 | 3.0 | 712 / 3.8 / 2.0 / 0.00 / 36.7 / 773 | 5,796 | 0 |
| restart 0 | 4.8 | 0.54 | 0.18 | 0.00 | 11.1 | 85.8 | 2.8 | 3.8 | 126 / 4.1 / 3.3 / 0.00 / 39.0 / 2,038 | 15,418 | 0 |
| restart 1 | 14.8 | 0.52 | 1.5 | 0.00 | 9.6 | 21.1 | 2.6 | 3.3 | 447 / 5.2 / 44.1 / 0.00 / 35.8 / 392 | 20,910 | 0 |
| restart 2 | 41.3 | 0.61 | 1.0 | 0.00 | 10.0 | 19.7 | 2.5 | 3.3 | 1,241 / 7.1 / 28.6 / 0.00 / 48.7 / 347 | 18,967 | 0 |
| crash | 0.71 | 0.43 | 0.12 | 0.00 | 8.7 | 10.8 | 2.5 | 2.1 | 31.1 / 5.8 / 3.2 / 0.00 / 31.7 / 113 | 783 | 0 |
| crash return | 0.33 | 0.35 | 0.07 | 0.00 | 8.1 | 9.3 | 2.4 | 1.2 | 24.3 / 4.5 / 2.3 / 0.00 / 31.0 / 105 | 3,324 | 0 |
| zone loss | 3.4 | 0.75 | 0.25 | 0.00 | 16.3 | 10.3 | 2.4 | 4.5 | 72.7 / 6.6 / 4.2 / 0.00 / 74.0 / 64.0 | 1,269 | 12,235 |
| zone return | 0.67 | 0.52 | 0.08 | 0.00 | 9.5 | 8.6 | 2.4 | 1.5 | 40.4 / 7.9 / 2.5 / 0.00 / 57.1 / 65.4 | 3,538 | 0 |

### Cores of the servers, %

| Phase | User | System | Probes | Other | Steal | Disk wait | Idle | Run queue | µs per payment | Segments per payment | Resent, % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 11.5 | 8.2 | 0.86 | 22.4 | 23.3 | 4.4 | 29.3 | 27.6 | 1,182 | 48.6 | 0.03 |
| large transaction | 11.9 | 8.1 | 0.85 | 23.7 | 21.0 | 4.3 | 30.3 | 26.4 | 1,194 | 50.2 | 0.02 |
| storm | 11.9 | 7.8 | 0.84 | 24.1 | 19.7 | 4.2 | 31.5 | 24.5 | 1,175 | 50.6 | 0.02 |
| restart 0 | 12.3 | 7.7 | 1.2 | 25.1 | 17.1 | 4.3 | 32.2 | 25.3 | 1,195 | 50.0 | 0.01 |
| restart 1 | 11.9 | 7.6 | 1.2 | 25.1 | 15.5 | 4.4 | 34.3 | 22.9 | 1,166 | 48.7 | 0.01 |
| restart 2 | 12.6 | 7.9 | 1.2 | 25.7 | 14.4 | 4.4 | 33.9 | 24.6 | 1,221 | 49.5 | 0.01 |
| crash | 12.9 | 7.9 | 1.2 | 25.3 | 14.4 | 4.0 | 34.3 | 23.3 | 1,248 | 50.6 | 0.01 |
| crash return | 13.5 | 8.2 | 1.2 | 25.6 | 14.1 | 4.0 | 33.6 | 24.6 | 1,293 | 51.9 | 0.01 |
| zone loss | 11.4 | 6.1 | 0.68 | 18.3 | 9.6 | 2.5 | 51.4 | 21.2 | 1,060 | 35.3 | 0.10 |
| zone return | 14.7 | 8.9 | 1.2 | 25.2 | 13.2 | 4.8 | 32.1 | 29.5 | 1,399 | 50.6 | 0.01 |

### Cores of the drivers, %

| Phase | User | System | Probes | Other | Steal | Disk wait | Idle | Run queue | µs per payment | Segments per payment | Resent, % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 8.6 | 7.0 | 0.70 | 19.9 | 23.8 | 0.00 | 40.0 | 24.6 | 283 | 13.6 | 0.07 |
| large transaction | 8.8 | 6.1 | 0.69 | 20.6 | 21.5 | 0.00 | 42.2 | 22.7 | 269 | 13.5 | 0.05 |
| storm | 8.8 | 6.1 | 0.68 | 20.9 | 21.1 | 0.00 | 42.4 | 22.5 | 269 | 13.5 | 0.04 |
| restart 0 | 9.1 | 6.5 | 0.66 | 21.2 | 18.6 | 0.00 | 44.0 | 21.9 | 279 | 13.4 | 0.03 |
| restart 1 | 9.4 | 6.1 | 0.66 | 21.5 | 17.5 | 0.00 | 44.8 | 21.4 | 281 | 13.5 | 0.05 |
| restart 2 | 9.5 | 6.1 | 0.65 | 21.3 | 17.0 | 0.00 | 45.5 | 20.7 | 280 | 13.3 | 0.04 |
| crash | 9.0 | 6.1 | 0.66 | 20.8 | 17.8 | 0.00 | 45.6 | 20.6 | 272 | 13.1 | 0.04 |
| crash return | 9.0 | 6.0 | 0.65 | 21.0 | 17.2 | 0.00 | 46.2 | 19.9 | 271 | 13.1 | 0.03 |
| zone loss | 10.4 | 6.7 | 0.54 | 21.8 | 15.2 | 0.00 | 45.3 | 22.4 | 309 | 13.5 | 0.51 |
| zone return | 9.2 | 6.1 | 0.72 | 21.7 | 14.6 | 0.00 | 47.6 | 19.2 | 275 | 13.2 | 0.03 |

### Completion, s

| Step | Count | 50% | 90% | Last | Last machines |
|---|--:|--:|--:|--:|--:|
| load | 90 | 6.8 | 10.9 | 18.9 | 199 (76% steal), 191 (66% steal), 217 (67% steal) |
| zone 0: no leaders | 167 | 1.2 | 1.2 | 1.3 | 34 (49% steal), 10 (47% steal), 8 (43% steal) |
| zone 0: exited | 200 | 0.45 | 0.54 | 1.2 | 23 (67% steal), 2 (67% steal), 5 (56% steal) |
| zone 0: recovered | 200 | 2.4 | 4.0 | 8.1 | 23 (67% steal), 5 (56% steal), 2 (67% steal) |
| zone 0: followers current | 193 | 3.2 | 6.0 | 10.3 | 82 (32% steal), 78 (37% steal), 87 (48% steal) |
| zone 1: no leaders | 170 | 0.61 | 0.63 | 1.0 | 85 (55% steal), 89 (25% steal), 62 (60% steal) |
| zone 1: exited | 200 | 0.44 | 0.51 | 1.1 | 77 (71% steal), 85 (23% steal), 54 (63% steal) |
| zone 1: recovered | 200 | 2.0 | 3.6 | 8.7 | 77 (71% steal), 54 (63% steal), 67 (68% steal) |
| zone 1: followers current | 231 | 3.4 | 10.6 | 16.8 | 39 (20% steal), 108 (26% steal), 55 (2% steal) |
| zone 2: no leaders | 150 | 0.62 | 0.64 | 1.0 | 128 (67% steal), 146 (53% steal), 139 (7% steal) |
| zone 2: exited | 200 | 0.46 | 0.52 | 0.89 | 128 (62% steal), 123 (59% steal), 105 (24% steal) |
| zone 2: recovered | 200 | 2.2 | 3.5 | 8.3 | 128 (62% steal), 105 (24% steal), 132 (68% steal) |
| zone 2: followers current | 74 | 3.0 | 7.9 | 13.8 | 87 (16% steal), 55 (13% steal), 11 (15% steal) |
| crash: all leaders known | 3 | 4.8 | 4.9 | 4.9 | 6 (13% steal), 114 (30% steal), 13 (14% steal) |
| crash return: recovered | 4 | 17.3 | 18.0 | 18.0 | 77 (55% steal) |
| crash return: followers current | 22 | 15.2 | 17.2 | 17.4 | 27 (29% steal), 7 (11% steal), 124 (13% steal) |
| zone loss: all leaders known | 328 | 1.8 | 2.0 | 2.7 | 115 (43% steal), 123 (49% steal), 67 (60% steal) |
| zone return: recovered | 200 | 3.2 | 7.3 | 24.3 | 39 (78% steal), 48 (48% steal), 33 (63% steal) |
| zone return: followers current | 366 | 5.2 | 12.2 | 23.6 | 89 (10% steal), 141 (21% steal), 147 (7% steal) |
| verify | 90 | 25.0 | 33.8 | 51.5 | 170 (51% steal), 229 (58% steal), 191 (42% steal) |

### What it shows

**The typical payment still waits for the network and the sync,** at 1.0 to 1.2 times the bare one. The nodes compute as much per payment as before.

**The tail is the slow clients'.** The slowest 1% spend most of their time in the read, and a leader's slow transactions wait longest for a permit: 126 to 1,241 ms, where the first table had 4. In most intervals only one to three drivers had a payment above 1 s, and they were the starved ones. Whether the permits make those wait longer than they must is not traced.

**One saturated driver delays all others.** From 240 to 315 s, driver 230 could not carry its load, at 54 to 59% of steal time. It refused 7,164 of its own payments, as designed. But in 10 of those 15 intervals, over 80 of the 90 drivers had a payment above 1 s, and the wait for locks of slow transactions rose tenfold. This is the failure that the first table saw only at twice the load. The probable cause is the same: a driver sends each of 600 nodes about three transactions a second, too few to be detected as slow. So **question 5 has the answer yes:** slow drivers still delay the others. Twice the load was not run again.

## The run that did not recover

The first run at e7fbfaa9 committed 59 million payments and **failed 1,265,890,** by the reports of 86 of the 90 drivers. **Its data was not verified,** since 1,200 partitions had no leader at its end.

| Phase | Per second | Failed | p50 | p99 | Slowest | Bare p50 | Bare p99 | p99 by driver: 50% / 90% / last | Last driver |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| steady | 141,990 | 32,106 | 39.1 | 587 | 24,297 | 37.5 | 341 | 226 / 472 / 16,073 | 196 (73% steal) |
| large transaction | 141,939 | 145,524 | 27.7 | 372 | 55,902 | 27.4 | 298 | 177 / 393 / 39,846 | 196 (71% steal) |
| storm | 141,667 | 60,902 | 27.3 | 250 | 82,444 | 26.7 | 252 | 152 / 242 / 48,857 | 196 (74% steal) |
| restart 0 | 142,119 | 59,226 | 25.0 | 264 | 54,559 | 21.9 | 248 | 170 / 226 / 47,645 | 196 (65% steal) |
| restart 1 | 142,153 | 40,176 | 26.3 | 348 | 57,639 | 22.6 | 236 | 192 / 303 / 41,648 | 196 (54% steal) |
| restart 2 | 142,396 | 32,621 | 26.1 | 408 | 64,750 | 22.4 | 214 | 176 / 287 / 31,375 | 196 (44% steal) |
| crash | 142,777 | 8,289 | 26.4 | 885 | 51,249 | 23.7 | 225 | 191 / 261 / 9,986 | 196 (34% steal) |
| crash return | 141,986 | 17,431 | 31.4 | 1,047 | 68,944 | 27.9 | 344 | 377 / 502 / 40,698 | 196 (46% steal) |
| zone loss | 134,142 | 25,923 | 52.7 | 5,816 | 58,327 | 36.3 | 1,107 | 2,006 / 2,314 / 30,605 | 196 (36% steal) |
| zone return | 124,912 | 593,919 | 72.7 | 18,727 | 65,667 | 49.9 | 1,301 | 12,919 / 14,352 / 34,570 | 196 (24% steal) |

- **Before the zone's loss,** one driver with over 70% of steal time was saturated from the start, and failed 390,599 payments. A second failed 3,646. The others had payments of 2 to 30 s throughout, and failed 2,030 from 295 s on. The first errors that were read name a busy key.
- **In the zone's loss,** two machines of another zone, at 55 to 80% of steal time, ran out of CPU time. Each began to resend about 5,000 segments a second, and neither became reachable again, also after the load had ended. Their tunnels use their own cores. Whether the nodes' and drivers' new connections and pings sustained that state is not traced, and the last fixes added some of both.
- **Their 1,200 partitions stopped,** because the returning zone's replicas had lost their power, and needed those voters. That is the known outage of three replicas. `diagnose` named the nodes and the remedy.
- For some tens of seconds the drivers also could not reach a third machine, which kept its leaders.
- The storm survived and verified. The 500 MB transaction committed, but its benchmark was slow enough to meet the first zone's restart, and failed there. The late storm also made five nodes refuse that zone's drain, correctly.

## The targets

[speed-against-format-4.md](speed-against-format-4.md) has the alternating runs on one machine.

| Target | State | What stands in the way | Measurement |
|---|---|---|---|
| Full size: no payment fails, and none aborts by a switch | Met at 56ef28eb apart from 15 undated aborts, and missed in both runs at e7fbfaa9 | A driver or a machine that loses most of its CPU time. Tried: making a slow client the youngest, and a limit in the client. They keep most failures in that client, but not the delays | Above, and [client-congestion.md](client-congestion.md) |
| Full size: twice the bare latency | The median is met in all runs outside the faults. The p99 is missed while a driver saturates | The same | Above |
| Full size: at most 1 s, or 3 s in faults | Missed: 1.5 s and 1.5 s on the calmer hosts, and 37 s and 4.4 s on the busier | The same, and a starved machine keeps its leaders until its verdict. A node judges a client only by what it has seen itself; sharing that verdict between nodes was not tried | Above |
| Full size: the 500 MB transaction commits | Met in all three runs | | Above |
| 1.5 s after a pause with 3,000 clients | Met at 9,900 to 11,400 payments/s on an idle machine, and missed with 2.3 to 3.5 s at 13,000 | A backlog of over a second waits behind fresh calls | [many-clients.md](many-clients.md) |
| A crash during a catch-up | Missed: 3 to 8 s, from 8 to 10 | The same | [second-crash.md](second-crash.md) |
| A client that is short of CPU keeps its transactions | Missed: at 3cefc33e it failed three of three runs on a shared machine, with 1 to 71 timeouts, where the bug began with 7,763 | Not traced | [client-congestion.md](client-congestion.md) |
| A linear storm | Met, in single runs | | [drain-preemption.md](drain-preemption.md) |
| 1 s on a quarter of a core | Missed: 1.8 to 2.4 s, from 18 | Moving 90 MB takes about 500 ms of CPU time, and the quota gives 250 a second | The same |
| 50 µs per payment | Missed: 136, from 146, over 45 s. Ten minutes were not run | A flat profile, and most of a Raft round per payment | [payment-cpu.md](payment-cpu.md), [storage-share.md](storage-share.md) |
| Data of eight times the memory | Run at a sixteenth of the size, and its stall fixed | | [data-beyond-memory.md](data-beyond-memory.md) |
