# The full load on 600 nodes

[where-time-goes.md](where-time-goes.md) has the later runs, and the scripts.

## Questions

150,000 payments/s on 600 nodes take about 150 cores for the servers alone, at the production rate per node, so one 32-core machine
cannot tell whether that load holds through a storm, a large transaction, three restart waves, a crash and the loss of a zone.

1. A tenth of it first, on 20 four-core machines: how many nodes can share a machine whose cores also carry its network tunnel, and
   how long does each step take? That sizes the full run, and finds what would waste it.
2. Does the full load hold on 600 nodes?
3. Do 24 nodes back up and restore at least three times as fast as 6? On one machine all nodes share one disk and 32 cores with the object store,
   so that needs 24 two-core machines, and one storage machine for each three of them.
4. Three attempts on 600 nodes were spoiled by drivers whose own network tunnel saturated at 3,300 to 3,750 payments/s under steal time, and
   none completed its storm. Does the whole sequence hold with twice the drivers? That takes 45 more four-core machines.

## Pilots

All runs used one timed script per machine, so that no step waited for a person. An echo of three 200-byte round trips in a row ran from every
driver to every server machine. `docs/performance.md` at 1adb5090 has the method and the figures of the second pilot and the last run.

| Layout | Servers' CPU | p50; p99, ms | Slowest | Failed |
|---|---|---|---|---|
| 60 nodes, four on each four-core machine | 70 to 80% | 22; 184 | 2.4 s | 0 of 5.1 million |
| 63 nodes, three on each six-core machine | 45 to 50% | 8; 57 | 0.8 s | 0 of 5.7 million |

The tunnel is two single threads per machine, each at half a core for 1,000 payments/s, so more cores per machine do not help it. The full run took the second layout.

In the first pilot, the feed reader had not finished 100 s after the payments, and it printed no progress. Reading its code found that a reader that is
behind gave every partition the same page, 5 KB among 3,000, also a busy one or one with a large transaction. A simulator test took 400 requests
for 400 commits, and at most 40 with pages in proportion to each partition's rate. The commit message of that fix says that the reader never caught
up, which was a guess: in the second pilot the reader was current, and its final comparison, one scan of 3 GB, did not end either. That now runs 32
scans. With the new pages, the reader was 24 s behind after the 500 MB commit, and current 15 s later.

## 600 nodes

| Run | Build | Drivers | Threshold | Result |
|---|---|--:|--:|---|
| 1 | 59d9975b | 40 | 20 | Stopped after 95 s. 11,700 payments had failed, and the slowest took 36 s. One driver had a p50 of 2 s |
| 2 | The same cluster | 40 | 2 | Stopped after 165 s, with 150,900 failed. One driver had a p50 of 8 s, and `diagnose` named it as the holder of about 2,900 blocking locks |
| 3 | The same cluster | 45 | 2 | 445 s. 232,621 of 65.3 million failed, without one driver that ended with an error and no report. 12,015 outcomes were unknown |
| 4 | 7d9c2130, new data | 90 | 2 | 360 s. 11 of 54.0 million failed. Verified |

The first guess, after run 1, was that payees at 20 payments/s were more than half busy. That was true, but not the cause. The second, after run 2, was
that some machines were slow, and nine were taken out of the drivers. Others then saturated: steal time moves from machine to machine within a minute.
Halving each driver's rate left two episodes, on machines with 59 and 64% steal over the whole run.

**The product's part in this is real.** Permits bound what a client sends to a congested node. Nothing bounds what it starts when the queue is in its
own link, so it holds thousands of locks for as long as its round trip, while its lease stays valid. With Zipf payees, that reaches every other
client. A client should start no transaction while its own round trip is far above its minimum. See [client-congestion.md](client-congestion.md).

The storm's setup failed in runs 2 and 3, since it insisted on one voter for each excess leader, and 133 nodes were degraded at one time. The same
ended the large transaction of run 4. The benchmarks now try each voter.

Run 3 lost zone 1 while one machine of zone 3 had 70% steal. Their common partitions reported no majority until about 95 s after zone 1 had restarted,
which was also after the load had ended. A restarted voter needs the answer of both others, but the starved nodes were alive, and no log shows what they
waited for. Eight of the nine feed readers then equalled the store. The ninth and the balance check were interrupted after 150 s, for the budget.

In runs 3 and 4, `node drain --zone` refused the third zone 15 to 25 s after the second had caught up. In run 3, a voter of one partition was not healthy.
The script restarted the zone nevertheless, so SIGTERM alone moved its leaders. In run 4, the slowest payment of that restart took 2.0 s.

Run 4 attributes 49 lost contexts to a switch. Most come in bursts on one or two new leaders, in attempts of 0.6 to 3.6 s, and at no time of
a planned event. That fits a stalled node whose partitions fail over and are handed on at once, since the driver sees only the latest term, and also
a handoff that a second election interrupts. Neither was confirmed.

The median p99 of its 72 intervals was 227 ms, and that of the bare round trips is alike, but only 18 intervals had no payment above 1 s. The servers
used 180 cores. The budget allowed no fifth run.

## Backup and restore

| Build | Nodes | Base copy, MB/s | Restore, MB/s |
|---|--:|---|---|
| b8221e34 | 6 | 81, 108, 111 | 65 |
| b8221e34 | 24 | 335 | |
| 6658097e | 6 | 111, 118, 118 | 64 |
| 6658097e | 24 | 357, 311, 305 | 173, 195 |

In one copy on 24 nodes, 93% of the partitions were done after 26 s, and the last after 37 s. Taking partitions from a common queue would
remove that tail. A node copies only 13 to 20 MB/s here, against 45 to 95 MB/s on one machine; that was not profiled. During a restore, a node's process had
0.9 of its two cores, and the tunnel 0.4. The comparison after the restore at b8221e34 covered four of the six key ranges, because the script stopped the nodes too early.
