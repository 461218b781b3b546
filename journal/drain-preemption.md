# The drain of a node that cannot keep up

Problem: a storm of 60,000 active transactions took over 20 s on a quarter of a core, and one of 600,000 did not end
in 30 s on a whole core. The target is a slowest commit of 1 s on the quarter, and a time that is linear in the transactions.

## Results

Three one-core nodes, 48,000 statements/s, `e2e/starvation/run.sh storm`. The builds alternated on an idle 32-core machine, with at most
1.9% steal time. All transactions survived each run that ended.

| Slowest commit, ms | 8d3b8301 | Now |
|---|---|---|
| Quota of 25% | Drain timed out at 30 s; 21,283; 22,430 | **1,840; 2,105; 1,884** |
| Seven busy loops | 7,201; 1,663; 1,943 | 872; **1,386**; 375 |
| `bench storm --server-cores 2`, active | 175; 105; 73 | 47; 59; 58 |
| The same, idle for 3 s | 99; 47; 30 | 56; 31; 28 |

All further figures are single runs on a shared machine with a load average of about 25, where runs of one build differ by a third.

| Transactions on a whole core, still 48,000 statements/s | 8d3b8301 | Now |
|--:|---|---|
| 60,000 | A drain of 2.3 and 3.2 s | 1.6 s; slowest commit 0.28 s |
| 200,000 | 22.8 s | 5.0 s; slowest commit 2.7 s, and all survived |
| 600,000 | The node lost all 50 leaders without handoffs, before the drain | 12.8 s, and every partition was handed off |

That is 21 to 27 µs per transaction at each size. The runs with 600,000, and the earlier build's with 200,000, were stopped after the drain. Two
others ran to the end, with twice the rate of commits, which overloads the cluster. The first [lost contexts](bugs/slow-turn-counts-as-stall.md). After
that fix all 600,000 survived a drain of 26 s, and the slowest commit took 18 s.

## What each change gave

Under the quota. Each row adds to the one above, and the CPU time is the drained node's until `node drain` returned.

| Change | CPU, ms | Drain, s | Slowest commit, s |
|---|--:|--:|--:|
| The copy preempts the requests, seals without a round trip, and peers withhold appends | 1,390 | 5.3 | 9.7 |
| One chunk per turn, a smaller window, prefetched contexts, postponed collections | 980 | 3.8 | 6.0 |
| Only when starved; postponed checkpoints | 700 to 850 | 2.1 to 2.7 | 4.1 to 5.0 |
| Four chunks per turn, in one reused buffer, and no copy in the socket | 770 to 860 | 2.3 to 2.5 | 3.6 to 5.5 |
| New transactions are parked, not refused | 870 | 2.6 | 2.5 |

The changes within a row were not measured alone, except the export: 1.9 to 1.1 µs per context in `BenchmarkHandoffOfStorm`. The fourth
row gained nothing measurable here, but took the simulated drain from 2.8 to 1.5 s. The slowest commits of twice the drain were a few
payments that were refused twice. The client's backoff counted the seconds in the node's queue as a wait, and repeated them. That is fixed too.

With 600,000 transactions on a whole core:

| Change | Effect |
|---|---|
| `GetOpenCount` from a counter; sweeps from a dense array, 256 open contexts at a time | The node no longer stalls before the drain. Timers take 2% of it |
| Handoffs beyond 8 MiB stay out of the engine; the locks of many small owners stay thin | Storing chunks, flushes and compactions fell from 18% to 6%, and a collection from 10 to 7 s. The drain still took over 30 s |
| Preemption after 700 ms of overload | 14 s |
| No forced collection per flushed memtable on a large heap | Not measured alone. One had taken 2.2 s of that drain |

## Wrong guesses

- **That any lag justifies preemption.** From 100 ms on, it raised the slowest commit of a healthy one-core node from 0.4 to 1.8 s.
  Such a node is relieved by its first few handoffs. The trigger is now the kernel's account of denied CPU time, or a lasting overload.
- **That the export is the cost.** It was 12%. Each byte was allocated four times, and page faults and collections took 44%.
- **That huge pages would remove the faults.** A target spent 20% of its time clearing them, probably because the host had to back that memory.
- **That a larger window helps.** With 12, 24 and 48 chunks, the drained node used 580 and 980, 730 and 980, and 860 and 780 ms.

## What stands in the way of 1 s

A quarter of a core has 250 ms in that second. The statements alone need about 400 ms per second, and any of them may precede a
commit, so nearly all partitions have to move within it. The contexts are about 90 MB of values that do not compress. A profile of the preemption:

| Work | ms |
|---|--:|
| Export | 122 |
| The node's log: two copies, a checksum and the write | 80 |
| Sending | 70 |
| The entry's own memory, mostly page faults | 65 |
| Formatting new log segments, which an older node reuses | 41 |
| Acknowledgements, applying, elections and polling | About 120 |
| A garbage collection that had already begun | 0 to 166 |

Even with a free export, that is 1.5 s. The rest follows the bytes, so they would have to leave the drain. Not built:

- **A copy in the background, with deltas.** The drain would then log about 200 bytes per context. It needs a new format, and
  replicates every long transaction twice; [handoff.md](handoff.md) removed its predecessor.
- **A leader that does not log the chunks itself.** That saves a quarter, and changes Raft's rules for a leader's log.
- **Replay by the clients.** The state must be in the log, and a client may have kept no statements.

The targets are the next limit. With one core each they import, pass the chunks on, and execute the statements that have waited. On
the shared machine that delayed their own new transactions by up to 1.8 s.

## First requests of queued partitions

A model tester drained a starved node with 450 MB of idle contexts and a light load. Its `Put`s waited for 4.4 to 8.1 s, against 0.7 to 1.3 s before the preemption, because the last partition parked them until all other copies had ended. A partition whose copy has not begun now parks them only in the first second. `TestLongPreemptionAdmitsFirstRequestsOfQueuedPartitions` fails without that. One rerun then had 3.4 s, so **this is only a part of the fix**: an admitted request still gets an eighth of its share, and a running copy parks it. [The latter was the cause](bugs/preempting-copy-parks-new-transactions.md).
