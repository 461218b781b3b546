# Measuring a node's absence and return

The drain had benchmarks. The rest of an upgrade had none, and no benchmark had network delay.
This entry records how the equipment was chosen, and the figures before any change to catch-up.

## Decisions

**Delay.** The kernel had no netem, so the link proxies became delay lines. Go's timers wait in
whole milliseconds when the runtime is idle, so the lines use a `timerfd`; I did not measure the
Go timer. One descriptor serves the whole mesh, since `double-switch` has thousands of connections.
I expected the remaining overhead to be about 0.1 ms. It was 0.43 ms, presumably six thread wake-ups
in a virtual machine, so it is now measured at the start and subtracted:

| Configured 2 ms | p50 | p99 |
|---|---|---|
| Without calibration | 2.43 ms | 3.42 ms |
| With calibration | 2.06 ms | 2.38 ms |
| With calibration, in two benchmark runs on a busy machine | 2.64 and 3.55 ms | 8.1 and 20.4 ms |

One delayed connection carried 846 MB/s. Saturated two-core nodes used 0.180 ms of CPU per payment
without the delay and 0.182 ms with it. A feedback loop during the run was rejected, because it
would shorten the links whenever the machine is overloaded. Clients reach the proxies by address
translation in their `Platform`. `--advertise` would also delay the nodes' own administrative
requests, but it would store the proxies' addresses in the cluster.

**Phases by arrival.** A stall ends after the event that caused it. Counting a payment in the phase
in which it ended would charge a pause's payments to the return.

**Leaders return by explicit transfers.** Balancing waits a minute and tolerates 15%, so it would
neither restore the same leaders nor do so at a known time.

**The cache is copied, not reused in place.** Loading 40 million accounts took 224 and 272 s. In
place, every run would grow the ledger, and a killed driver would leave data that cannot be verified.

**No slow disk.** A limit on operations needs a control group or a file system of its own. Both need
privileges, and a throttled writer can block the journal of a shared file system for every process.

## Figures

Commit 07ac7a9, one run each, all with verified data. **The 32-core machine was shared with other
work, at load averages of 40 to 60.** Capacity varied from 6,900 to 15,000 payments/s between
runs of one size, so 60% of it was sometimes an overload minutes later. Use the latencies to
recognize each problem, not as a baseline. The driver had `GOMAXPROCS=3`. `$LOAD` is
`--server-cores 2 --load-fraction 0.6 --capacity-duration 10s --control-duration 10s`.

| `handoffdb bench ...` | Takes | Result |
|---|---|---|
| `rolling-upgrade --absence 20s $LOAD` | 122 s | 9,026/s. 31 snapshots, catch-up up to 7.1 s. 136,634 payments shed, slowest 14.5 s. p99 5.7 s against 26 ms. The others grew by 220 to 278 MB during an absence |
| The same with `--hot-payee-rate 20` | 121 s | 7,528/s. 26 snapshots, catch-up up to 10.8 s. 26,867 shed, all in one absence; slowest 7.8 s. p99 986 ms against 34 ms |
| `rolling-upgrade --absence 4m --rounds 1 --switch-interval 1s --restart-voter --server-cores 2 --control-duration 10s` | 262 s | 750/s. 15 snapshots for 16 partitions, catch-up 2.7 s. None failed; slowest 539 ms, during the second restart |
| `failover --faults pause,cut --fault-duration 12s --repeats 1 --settle-duration 5s $LOAD` | 62 s | 4,133/s. After the pause and the cut: slowest 3.3 and 3.0 s, 312 and 392 MB added. During them: 2.9 and 1.9 s. The control's slowest was 1.7 s |
| `rolling-upgrade --wipe --absence 0s --rounds 1 --accounts 4000000 $LOAD` | 76 s | 4,713/s. 487 MB in 19.8 s, or 25 MB/s. p99 10.1 s against 317 ms |
| `failover --faults kill,delay --repeats 1 --settle-duration 3s $LOAD` | 44 s | 4,799/s. Kill: slowest 379 ms. Delay: slowest 10.1 s, 10,240 shed, and the node kept all 8 leaders |
| `failover --faults outage --nodes 4 --fault-duration 5m --server-cores 1 --control-duration 20s --background-rate 500` | 347 s | 8 of 16 partitions down. On the others, 59% of the payments were shed (they share a client with the blocked ones), and p99 was 0.4 to 9.8 s against 29 ms. The largest node grew from 215 to 307 MB, and used no more CPU |

At full size, with the servers of commit b945c4f:

```sh
handoffdb bench rolling-upgrade --accounts 40000000 --partitions 64 --server-cores 3 --load-fraction 0.6
```

It took 17.5 minutes, of which loading took 4.5 and verification 0.7, and under 20 GB of disk. The
capacity was 6,853/s and the rate 4,112/s. The three returns needed 64, 60 and 64 snapshots of 64
partitions, and 144, 172 and 165 s for about 5 GB each. 78,532 payments failed, the slowest
committed one took 30.8 s, and p99 was 7.5 s against 57 ms. `--cache-dir` has run only at small sizes.

## After the changes

07ac7a9 and 430fd08 ran alternately, three times each, on an otherwise idle machine with two
clusters at a time. The flags are those of `docs/performance.md`. Cells are the slowest payment in
ms, in the order of the runs.

| Fault | During, before | During, after | Return, before | Return, after |
|---|---|---|---|---|
| Kill | 307, 117, 191 | 84, 79, 102 | 137, 160, 103 | 46, 36, 111 |
| Pause of 12 s | 3,072, 5,394, 3,740 | 4,176, 871, 1,397 | 3,453, 3,029, 2,044 | 122, 68, 127 |
| Cut of 12 s | 3,772, 2,791, 4,067 | 1,415, 1,139, 1,254 | 5,149, 3,138, 2,337 | 74, 1,866, 102 |
| Delay of 50 ms | 4,391, 4,276, 4,051 | 778, 1,093, 728 | 1,091, 1,010, 304 | 65, 70, 73 |

Five of these runs failed payments before, and none after. A wiped node's rebuild went from 33, 22 and 24 MB/s
to 71, 102 and 120. The failover itself takes 0.6 to 0.8 s after a pause or cut, so the rest is the
backlog on two nodes; the 4.2 s and the 1.9 s were not traced.

At full size the first obstacle was the [block cache](engine.md#shards-of-the-block-cache). What
remains is the return of the leaders: seven of nine took 1.0 to 2.5 s for their slowest payment,
and the other two 141 and 278 ms. That phase has not been profiled. Cold caches and the
compactions that the catch-up leaves behind are candidates.

Saturated payments per core-second with 200,000 accounts, alternating, were 4,457, 4,213 and 4,455 at
2b5ac65, and 4,140, 4,192 and 4,148 at fb02d08. The loss of about 7% at the median has not been
attributed to a change.

## The return of the leaders, at a smaller size

I could not reproduce the stall with 6 million accounts, a block cache of 10 MiB and an absence of 40 s: at
9,500 payments/s on a shared machine, the slowest payment took 115 ms in that phase. The engine's events
show both candidates, though. A follower reads no rows, so the returned node's block cache was still empty
when it took its leaders. It also had 7 sublevels in level 0 and 340 MB of compactions outstanding, or 10 and
900 MB after 100 s away. That longer run overloaded its eight processors, so its latencies say nothing.

The engine has since begun to load all indexes and filters at its start. With that change, 8 million accounts
and 30 s away, the slowest payment of the phase took 74 ms, in one run. Neither run had the full size.
