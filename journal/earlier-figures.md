# Figures of earlier builds

This was docs/performance.md until all figures were measured again; see [current-figures.md](current-figures.md). "This build" is 7bdefc06.

[Benchmarks](../docs/benchmarks.md) defines each figure. Unless stated, they are from the release of format version 2 or an earlier build, and three nodes and the driver ran on one otherwise idle 32-core AMD EPYC virtual machine, with default settings, three replicas and real syncs on one disk. A range covers three runs, and every run verified its data. Commands are arguments of `handoffdb bench`. Bold figures miss their target. Figures marked "contended" come from a machine that had other load, on a busy host. "Shared" marks runs with six clusters on the machine at a time, each measured one on nine CPUs of its own. Those marked "format 3" are from the release of that version, on a host that was at times busy, with up to 19% of steal time when sampled. Those marked "format 1" were measured with the release of that format, as were the sections on other systems and on separate machines. Extra memory excludes the caches and write buffers that `--cache-size` bounds, apart from a block cache of up to 64 MiB.

## Leader switches and failures

| Command | Measure | Result | Target |
|---|---|---|---|
| `payments --rate 3000 --switch-interval 100ms --duration 10s`, format 3 | Aborted or failed payments; p99 of the pause | 0; 3.5–6.1 ms | 0; ≤ 10 ms |
| `storm --server-cores 2`, this build | Survivors of 60,000; drain; slowest commit | All; 0.7–1.1 s; 59–65 ms | All; ≤ 2 s; ≤ 100 ms |
| The same with `--idle-time 3s`, format 2, shared | | All; 0.6–0.7 s; 45–69 ms | |
| The same with `--statement-interval 1.25s --idle-time 1s`: 48,000 writes/s, this build | | All; 1.0–1.2 s; 89, **134** and **172 ms** | |
| The same with `--drains 3`, format 2; three runs shared and three alone | | All; 0.7–1.0 s; **108–161 ms** | |
| `payments --server-cores 2 --load-fraction 0.9 --drain-interval 1s --hot-payee-rate 5 --duration 15s`, shared | Failed payments; slowest | 0; 212, **272** and **398 ms** | 0; ≤ 250 ms |
| `double-switch`, this build | Aborts; slowest commit | 0; 26–55 ms | 0; ≤ 100 ms |
| `double-switch --kill`, format 1 | Unknown or failed payments; slowest commit | 0; 325–536 ms | Definite outcomes |
| `large-txn --cleanup-duration 2s` | Write rate; longest pause | 71–81 MB/s; 5–14 ms | ≥ 50 MB/s; ≤ 50 ms |
| | Extra memory; slowest small commit | 228, 237 and **258 MB**; 76, **101** and **178 ms** | ≤ 256 MB; ≤ 100 ms |
| The same with `--concurrency 4 --server-cores 2 --round-trip 2ms` | Write rate; extra memory; slowest small commit | 98–101 MB/s; 176–179 MB; 50–61 ms | ≥ 50 MB/s; ≤ 256 MB; ≤ 250 ms |
| `failover --faults pause,cpu --repeats 1`, shared | Failover after a pause | 507–516 ms | ≤ 1 s |
| | Open transactions that survive; elections under CPU saturation | All; 0 | ≥ 99%; 0 |

## Regions

Five replicas, `--clients 220` and otherwise the defaults, on a machine that other work oversubscribed up to twofold.

| Command | Measure | Result | Target |
|---|---|---|---|
| `regions`, control phases of seven runs | p99 | 47 ms, and **51–107 ms** | ≤ 50 ms |
| `regions --event evacuate` | Survivors of 60,000; drain; slowest payment | All; 4.3–4.8 s; 265, **366** and **846 ms** | All; ≤ 5 s; ≤ 300 ms |
| `regions --event blackhole`, four runs | Survivors of 60,000; slowest payment | All; 1.6, 1.8, 2.3 and **12.3 s** | ≥ 99%; ≤ 3 s |
| | Slowest payment in the partial return, flapping and return | 0.6, **1.1**, **1.4** and **2.1 s** | ≤ 1 s |
| `partition recover --accept-loss` of 30,000 empty partitions on three nodes with five cores in all, one run | Until all serve; with the report | 58 s; 94 s | ≤ 60 s |

One of the blackhole runs, with 5.6% steal time, **shed 3,011 payments** before its fault.

On an otherwise idle machine with 5 to 7% steal, one run of each event had a control p99 of 42 and 44 ms. The evacuation took 4.6 s, with a slowest payment of 166 ms. The slowest took 1.5 s in the blackhole, and 224 ms in the returns.

Five separate two-core machines, with 1,000 partitions, 1,500 payments/s and 8 to 10% steal, lost region a five times, by a cut or a power loss. No payment failed, and the slowest took at most 2.9 s. At the returns it took up to **2.2 s**.

## Hot keys and overload

| Command | Measure | Result | Target |
|---|---|---|---|
| `hot-account --duration 5s` | Credits to one account while its leader moves | 32,400–34,400/s | ≥ 20,000/s |
| `hot-account --debit --round-trip 2ms --duration 8s` | Debits; wrong refusals on the way to the floor | 23,100–24,700/s; 0 | ≥ 20,000/s; 0 |
| `hot-key --round-trip 2ms --duration 5s`, shared | The key's rate relative to its best; slowest refusal; p99 of other payments relative to the control | 0.91–1.17; 8–14 ms; 0.7–1.2 | 1; ≤ 100 ms; ≤ 2 |
| `hot-range --duration 25s`, shared, on one-loop nodes with 35% of a core each | Time until 95% goodput lasts; aborts | 20 s, **22 s** and **never**; 0. With `--factor 1.25`: 4–19 s; 0 | ≤ 20 s; 0 |

The next figures come from a shared machine, on which three nodes had one CPU together and the driver had three. So 1,000 clients stand for about 3,000 on one-core nodes, and 3,000 for 10,000. Each cell of `overload --duration 4s --accounts 50000 --hot-payee-rate 5` has the goodput relative to capacity, that of the worst 2 s (target 0.9), and the recovery time (target 1 s), from one to six runs.

| Payments | Clients | 2 times the capacity | 4 times | 10 times |
|---|--:|---|---|---|
| Interactive | 1 | 1.18; 1.07; 0.2 s | 1.13; 1.07; 0.05 s | 0.93; **0.85**; 0.2 s |
| Interactive | 1,000 | 0.94; 0.93; 0.2 s | 0.95–1.12; **0.84**–1.06; 0.4 s | 0.96–1.05; **0.85**–0.90; 0.35 s |
| Interactive | 3,000 | **0.85**; **0.84**; 0.35 s | **0.87**; **0.83**; 0.75 s | **0.32–0.73**; **0.21–0.71**; **1.15 s** |
| One-shot and cross-partition | 3,000 | | **0.60–0.66**; **0.48–0.54**; 0.9 s | |

- None of these runs left an outcome unknown. With 3,000 clients, ten times the capacity and a deadline of 1 s, the driver ran out of CPU: goodput fell to **0.01**, and **4,000 to 5,000** outcomes were unknown at first.
- In `batch --server-cores 1`, a payroll with the batch priority wrote 24,000 rows/s and raised the p99 of payments by a factor of 1.1 to 1.2, and a bulk delete by **1.8 to 4.7** (target 1.5); two of the three runs were disturbed. Without the priority they ran ten times as fast, at factors of 2.7 to 13. The control's own p99 varied from 6 to 32 ms.
- A burst of 60,000 payments failed none in 11 runs.
- With continuous drains at 90% of the remaining nodes' capacity, on four or six CPUs of one machine, the slowest payment of 13 runs took 0.2 to 0.7 s. In another, whose CPUs a compiler used too, it took **6.4 s**, and **17,800** failed.
- At four times the capacity, with a deadline of 1 s and two drains a second, nine runs on four CPUs left no outcome unknown.

## A node's absence and return

The load is 60% of the measured capacity, and payees above 20 payments/s are credited with `Add`. With the standard threshold of 100, the busiest payees that are read are overloaded themselves, and recovery takes longer.

```sh
handoffdb bench rolling-upgrade --accounts 40000000 --partitions 64 --cache-dir cache \
    --load-fraction 0.6 --hot-payee-rate 20 --capacity-duration 20s --control-duration 15s
```

| Each node away for 60 s | 40 million accounts, format 3, one run | 40 million, format 2 | 190 million, one run | Target |
|---|---|---|---|---|
| Data per node | 5–6 GB | 6–8 GB | 25–26 GB | |
| Payments/s | 6,400 | 30,400–37,200 | 16,000 | |
| Failed payments; aborts other than conflicts; snapshots | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0 |
| Catch-up | 4.4–5.5 s | 7.5–24.8 s | 4.7–11.0 s | ≤ 60 s |
| Slowest payment of a run during the drains, absences and catch-ups | 128 ms | 103 ms, 222 ms and **459 ms** | **376 ms** | ≤ 250 ms |
| The same while the node takes its leaders back | 26 ms | 70–167 ms | 201 ms | ≤ 250 ms |
| The control's p99 | 131 ms | 15–19 ms | 55 ms | |
| p99, relative to the control's | 0.3 | 1.3, 1.5 and **5.5** | 0.9 | ≤ 2 |

The format-3 run measured a capacity of only 10,600 payments/s, probably because the host was busy, so its load was far below 60% of the [saturated throughput](#throughput). At format 2, both misses come from the one catch-up that took 24.8 s, for an unknown reason. The other eight took at most 11.3 s.

The run with 190 million accounts is about the largest that fits the machine: it used 75 of the 85 GB of free disk. It had no `--cache-dir`, so its capacity and its control were measured directly after loading. The control's slowest payment already took 236 ms.

The next table has shared runs on two-core nodes at 15,300–17,600 payments/s, or 13,000 for the rebuild. The format-3 runs were alone, with all three faults in turn, at 9,700–26,100 payments/s. The flags are `--server-cores 2 --load-fraction 0.6 --hot-payee-rate 20 --capacity-duration 5s --control-duration 4s`, and for `failover` also `--repeats 1 --settle-duration 3s`. No payment failed, except after a second crash.

| Command | Slowest payment during the fault | After the return | Other |
|---|---|---|---|
| `failover --faults kill --fault-duration 12s`, format 3 | 105, 113 and **435 ms** (target 300 ms) | 125, 194 and **251 ms** (target 250 ms) | |
| The same with `pause` | 873 ms, 959 ms and **1.7 s** (target 1 s) | 61 ms, 138 ms and **1.3 s** | The return adds 25–34 MB, and the absence 100–131 MB |
| The same with `cut` | 595 ms, **1.2 s** and **1.4 s** | 54–125 ms | 24–34 MB, and 74–137 MB |
| `failover --faults delay --fault-duration 6s` | **1.1–1.3 s** | 46–80 ms | |
| `failover --faults second-crash --fault-duration 7s` | 1.9–17 s in the whole run, on contended one-core nodes | | The partitions resume after 0.8–4.2 s. No payment failed in four runs of five. **12,970 failed** beside a compiler |
| `rolling-upgrade --wipe --absence 0s --rounds 1 --accounts 4000000` | | 139–160 ms | Rebuild at **88–97 MB/s** (target 200), with a p99 of 1.9, **2.4** and **2.5** times the control |

- **Slow disk.** On three two-core virtual machines at 6,000 payments/s, with one disk limited to 20 operations/s, the slowest payment took 479 ms, 749 ms and **1.4 s**. The node had 5, 9 and 7 of the 16 leaders.
- **Four minutes away,** at 750 payments/s, with leader switches and the restart of another voter (contended): no snapshot, no failed payment, and a slowest payment of 1.3–1.7 s, at that restart.
- **Half the partitions down for five minutes** (`failover --faults outage --nodes 4 --server-cores 1`, shared): no payment on the others failed, and their p99 per 30 s was 17–48 ms against 22–24 ms. CPU use stayed flat. The largest node grew from 200 to about 265 MB in 90 s, and then stayed below 306 MB. When the nodes returned, payments on the healthy partitions took up to **3.3 s**.

## Throughput

This build and the release of format 3 ran alternately, three times each and each with its own driver, on an otherwise idle machine.

| `payments` with | Measure | Format 3 | This build | Ratio of the medians | Target |
|---|---|---|---|---|---|
| `--accounts 4000000 --partitions 150 --server-cores 2 --hot-payee-rate 20 --duration 20s` | Payments per server core-second | 4,980–5,630 | 8,490–8,600 | **1.63** | 2.5, at full size |
| | Memory of a node, MB | 423–435 | 1,071–1,085 | | |
| `--nodes 12 --server-cores 1 --partitions 600 --accounts 1000000 --cross-partition 0.8 --hot-payee-rate 20 --duration 12s` | Payments per server core-second | 2,070–2,270 | 3,670–3,930 | **1.84** | 2, with 1,000 clients |
| `--rate 750 --partitions 150 --duration 12s`, a production node's load | Server CPU per payment, ms | 1.88–2.04 | 0.86–0.93 | **0.48** | 0.45 |
| | p99, ms | 3.3–3.7 | 3.3–3.7 | | No worse |

Without a limit on the cores, one run of 15 s with 4 million accounts, `--concurrency 4096` and `--clients 8` committed **104,000** payments/s (target 150,000).

With 40 million accounts at format 3, one saturated run of 330 s committed 46,900 payments/s, or **3,343** per server core-second against a target of 4,000 over 10 minutes. Each payment wrote 6.5 KB to the three disks together, and took 0.10 ms of the client's CPU. The slowest took 2.1 s, in the first minute, when a compiler used two of the CPUs. At format 2, the run gave 3,994 per core-second, and one-shot payments reached **4,900** per core-second in one unverified run of 30 s (target 8,000).

The next runs lasted 6 to 10 s with 200,000 accounts, so longer runs and larger data cost more per payment.

| `payments` with | Payments/s | Per server core-second | p50, ms | p99, ms |
|---|---|---|---|---|
| No options (saturated) | 71,100–74,300 | 5,300–5,440 | 5.5–5.9 | 22–34 |
| `--cross-partition 1`, contended | 45,200–48,400 | 3,080–3,410 | 9 | 30–41 |
| `--one-shot`, contended | 75,500–79,200 | 5,650–6,010 | 5 | 26–27 |

At the median, TLS costs 5% more CPU per payment when saturated, and 6% at the production load (format 1). Payments between only two accounts mostly deadlock, and commit about 720 times a second.

**Idle.** A node with 1,000 replicas uses **1.4–1.6%** of a core, 30 s after its start (contended). The target is 1%.

**Long runs** (format 1). In 30 minutes of `payments --rate 2000 --switch-interval 1s --server-arg=--retention=2m` on 4 contended cores, 3.6 million payments met 1,799 switches with no abort. Each minute's p99 was 15 to 161 ms, and the slowest payment took 2.5 s.

**Not measured:** nodes whose data exceeds their memory.

## Other systems

One run of the [peer benchmark](../peers/README.md), with 8 CPUs for each system's servers. Pauses and gaps are medians.

| System | Per core-second | Payments/s | Switch pause, ms | Open transactions aborted | Gap after a kill, ms |
|---|--:|--:|--:|--:|--:|
| HandoffDB | 4,911 | 35,956 | 2.7 | 0 of 500 | 31 |
| PostgreSQL 18 | 2,122 | 12,979 | No switch | | No failover |
| etcd 3.7 | 1,242 | 7,353 | 4.2 | None are held | 799 |
| MongoDB 7.0 | 504 | 3,637 | 41 | 500 of 500 | 1,164 |
| MongoDB 7.0, sharded | 104 | 756 | 68 | 500 of 500 | 1,081 |

The target is three times the best peer per core, at full size. Against PostgreSQL that run gave 2.31, and two more gave 2.42 and 2.11. The kill favours HandoffDB, which reacts to a closed connection where the others wait for a timeout.

## Separate machines

Two-core virtual machines in three zones, whose speeds differ by a factor of two or more and whose network tunnels use their own cores. A round trip takes 2 to 3 ms, and three bare round trips in a row, as many as a payment needs, take 17 to 35 ms at p99. Each node had 50 leaders and 66,667 accounts, and took 250 payments/s. Each row is one run with 10,000 switches an hour, and all balances verified.

| Run | Failed | Switch aborts | p50, ms | p99, ms (target 25) | Slowest |
|---|--:|--:|--:|--:|--:|
| 60 machines, `--hot-payee-rate 20` | 0 | 0 | 11 | **39** | 0.1 s |
| The same with a storm and a crash | 0 | 0 | 12 | **46** | 0.9 s |
| The same with the loss of one zone, and later a cut of another | 0 | 2 unattributed | 14 | **119** | 1.8 s |
| 60 machines, the standard threshold of 100 | 0 | 0 | 12 | **51** | 7.4 s |
| 600 machines, 150,000 payments/s, threshold 20, a storm and a crash | 0 | Not shown | 13 | **71** | 3.0 s |
| 600 machines, the standard threshold | 0 | Not shown | 15 | **321** | 11.7 s |

The 600-machine rows are from a much earlier build, whose size estimates caused latency spikes and whose drain took 9 s. Each had two retryable aborts other than conflicts, and also a machine failure, with rebuild off. A payment costs 1.8 to 2.0 ms of server CPU at both sizes. On this network a payee cannot be read for update 100 times a second, so its queue grows with the standard threshold.

- **Saturated throughput per node** with `--uniform-payees` is 2,220–2,270/s in clusters of 12 with two drivers each, and **1,580–1,670/s** in one cluster of the same 60 machines with ten. That loses 27%, where the target is 20%. More connections mean fewer messages per packet.
- **The storm.** In three runs on 60 machines, all 60,000 idle transactions survived a drain of 0.4–0.9 s, and its slowest commit took **148–218 ms**. That release copied idle transactions ahead of a drain, and needed **9 s** without that copy.
- **`large-txn`** writes **16–19 MB/s** on these machines. Its slowest small commit took **0.2, 2.2 and 6.8 s** in three runs, for an unknown reason.
- **Not measured:** 20 TB. These runs held tens of megabytes per node instead of 33 GB.

In simulation, an idle node sends 116 messages a second among 24 nodes, and 127 among 1,000 nodes with 50,000 partitions, where the metadata partition gets 0.1 requests a second (`go test ./internal/harness/sim/membership -run BackgroundCostIsFlat -v -sim.scale-nodes 1000 -timeout 0`).

## Other operations

| Operation | Result | Command |
|---|---|---|
| Moving a 670 MB partition under payments, contended, format 1 | 11.7–12.6 s | `go test ./e2e -run MoveLarge -v -move-megabytes 670` |
| Check of 1.1 GB on three replicas under 2,000 payments/s, contended | 8.6–8.8 s | `handoffdb check replicas` |
| Backup of 5 million rows (610 MB) in 16 partitions | 1.4–1.9 s | `handoffdb backup create` |
| Restore and read-back of 3 million rows (354 MB) in 16 partitions, contended | 5.6–7.0 s | `handoffdb backup restore` |
| The same in one partition, contended | 12.2–13.1 s | |
| Base copy of 2 million rows (377 MB), one node on two cores, contended | 95 MB/s | `handoffdb backup archive start` |
| Its restore and read-back on one such node; on three nodes that share three cores | 66 MB/s; 48 MB/s in total | `handoffdb backup restore` |
| Restore with a replay of 454,000 payments, one such node | 79,000 payments/s | |
| CPU time of an archive at 4,000 to 5,000 payments/s; on an idle node with 3,000 replicas | 0–14% more; 0.12 cores more | |
| p99 of 5,000 payments/s without an archive, with one, and during its base copy. Three nodes and the load share three cores | 12–26 ms; 19–75 ms; 31–42 ms | |
| Import of 3 million short rows, sorted or shuffled. Three nodes and the command share three cores | 150,000–180,000 rows/s; 3–4 µs per row and node | `handoffdb import` |
| One payment through the gateway; with the Go client, both at format version 3 | 3.8–4.0 ms; 1.7–1.8 ms | `go test ./e2e -run '^$' -bench PaymentLatency -count 3` |
