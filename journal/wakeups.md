# Wake-ups, outcomes that share a batch, and the rest of a payment's CPU time

## Problem

At the production rate (`bench payments --rate 750 --partitions 150`) a payment cost 2.2 to 2.5 ms of server CPU, against
a target of 1.5. An idle node with 1,000 replicas took 2.2 to 2.7% of a core, against 1%. Both targets are still missed.

Unless a table says otherwise, the machine was shared, with a load average of 50 to 160. The variants of one comparison
therefore ran at the same time, on the same eight CPUs and the same disk, for 6 s each. Figures are payments per server
core-second.

**Production rate.** A payment is about 14 events: 2.6 requests, and 1.6 entries of three syncs and four messages each.
They caused 34 to 45 voluntary context switches. A trace of 28 of them, taken with the inline writes described below:

| Idle scheduler threads | Runtime's monitor thread | Network poller | Disk | Work stealing | Other |
|--:|--:|--:|--:|--:|--:|
| 8.6 | 7.2 | 5.0 | 3.7 | 1.3 | 2.2 |

The thread that returns from the poller always wakes a second one, and a system call that follows an idle period wakes the
monitor thread, which then polls until all is idle again. The loops took 44% of the CPU time, their socket writes included.

**Saturation** has no dominant cost. On an idle machine, after the changes below, a standard payment divides like this:

| Executing requests | Apply | Scheduler | Socket writes | Reads and decoding | Log | Raft | Collector |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 22% | 18% | 14% | 9% | 8% | 5% | 4% | 3% |

Allocation is 10%, spread over these. With Raft at 4%, replacing the library or merging a batch into one entry was not tried.

## Kept

| Change | Without | With |
|---|---|---|
| A committed outcome waits for the loop's next batch; production rate | 463, 478 | 495, 520 |
| One write for the senders of a busy client connection; client µs per one-shot payment, idle machine, one run | 56 | 47 |
| Size estimates renewed in groups, and the disk checked once a second while it has room; idle, % of a core | 2.61, 2.66, 2.72 | 1.44, 1.59, 1.40 |
| All changes; production rate | 407, 413, 429 | 445, 446, 472 |

The idle figures are three nodes of one cluster, 30 to 40 s after its start. Three further changes were not timed alone:

- The spare buffers for proposals were never reused, because `slices.Delete` cleared the element before the same
  assignment read it. That was 11% of all allocated bytes.
- Followers decode a commit into reused messages. The generated decoder made 16% of all allocations, prepares included.
- Appends and their acknowledgements are encoded without reflection, to the same bytes.

A ballast in the benchmark driver reduced its collector from 12% to 1% of its profile.

**Total on an idle 32-core machine.** One run of 4 s each, with 50,000 accounts. The new build still had the inline writes
that are rejected below, deferred outcomes on busy loops too, and lacked the reuse of buffers.

| `bench payments` | Payments/s, before and after | Per core-second | p99, ms | Client µs per payment |
|---|---|---|---|---|
| Default | 53,000, 69,400 | 5,349, 6,086 | 24, 21 | 126, 94 |
| `--one-shot` | 63,100, 83,600 | 6,310, 7,901 | 23, 17 | 73, 47 |
| That with `--concurrency 4096` | 109,800, 117,700 | 9,228, 9,477 | 154, 108 | 80, 65 |
| That with `--loops=8`, after only | 142,000 | 9,446 | 82 | 60 |
| `--rate 750 --partitions 150` | | 408, 505 | 4.5, 4.6 | 408, 403 |

Three further variants of the last row gave 496 to 572 one after another, so single runs cannot separate them.

**Switch pause**, with `--rate 2000 --switch-interval 20ms` on the shared machine, in ms. The p99 is the machine's noise.

| | Before | After |
|---|---|---|
| p50 | 7.1, 6.1, 5.8, 5.5, 5.0 | 7.4, 6.3, 6.1, 5.6, 5.1 |
| p99 | 29, 44, 44, 24, 13 | 28, 42, 38, 18, 15 |

**Deferred outcomes.** Waiting for the partition's own next entry would take 200 ms at this rate, so an outcome joins a
batch of any leader on its loop, or leaves at the next tick. A loop with under 40 batches a second defers nothing. The first
version also deferred on a saturated loop, where the outcomes occupied the window of permits, and the simulator's overload
test recovered too slowly. The price: a shared or range read of a key whose outcome is still deferred waits one replication
round. A writer does not, unless the outcome includes an `Add` or more than 15 writes, since it releases the locks early.

## Rejected

| Attempt | Without | With | Reason |
|---|---|---|---|
| The goroutine of an idle loop writes the log, and then runs the next turn (commit f08c371) | 445, 446, 472 | 449, 459, 480 | 1 to 3%. The guess was 15%, but a second thread is already awake for most handovers |
| In that commit, `entersyscallblock` around the sync, so that the monitor thread need not poll | 529, 529 | 514, 541 | Three fewer context switches per payment and no less CPU time: the return from the call wakes the monitor anyway |
| A goroutine that sleeps in a raw system call, so that the monitor thread never parks and backs off | 501, 537 | 567, 605 | 13% and eight fewer switches, but it takes a processor from the scheduler for good, and relies on undocumented behaviour. Its first version stopped the collector, and with it the node |
| One loop instead of four | 495, 520 | 553, 576 | Halves the capacity: 32,000 payments/s against 69,000 on an idle machine |
| Eight loops by default | 464, 468 | 434, 439 | 6% more CPU time at the production rate, for 20% more capacity with 4,096 payments in flight. `--loops` remains the choice |

## Not tried

- Sending each append to one follower, and to the other in batches, would remove about 30% of the events. A commit would
  then wait for one follower instead of the faster of two, which costs latency.
- A poller of our own, with asynchronous disk writes, would wake one thread per event. The third row above suggests that
  this is where the remaining headroom is.
- The rest of the idle cost is 30 events a second for pings, each about 0.4 ms with cold caches. Fewer pings would slow
  failure detection.
