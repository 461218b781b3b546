# The planned switch

Problem: move leadership without aborting open transactions, and with a pause that clients
do not notice, from a handful of open transactions to 1,200 per partition.

## Drain window, and handoff against abort-and-retry

`bench payments --rate 3000 --switch-interval 100ms --duration 10s --accounts 50000` at
`d614fb3`, three nodes on one quiet 8-core machine, three rounds with the settings in turn.
Each run has 99 switches, and none had a failed payment.

| Handoff | Window | Switch aborts | Pause p50, ms | Pause p99, ms |
|---|---|---|---|---|
| Yes | 0 | 0, 0, 0 | 2.3, 1.8, 2.1 | 4.3, 4.4, 5.3 |
| Yes | 1 ms | 0, 0, 0 | 2.8, 3.0, 3.0 | 4.7, 6.2, 5.0 |
| Yes | 5 ms | 0, 0, 0 | 5.3, 6.7, 6.8 | 9.2, 8.7, 8.8 |
| Yes | 20 ms | 0, 0, 0 | 6.9, 22.0, 22.0 | 22.2, 25.0, 25.3 |
| No | 0 | 9, 13, 16 | 2.1, 2.2, 2.3 | 6.9, 4.4, 4.0 |
| No | 5 ms | 0, 0, 0 | 6.8, 6.5, 3.7 | 10.6, 10.4, 8.5 |

With a handoff, a window buys nothing and adds itself to the pause. Without one, 5 ms saves
these 2 ms payments at three times the pause, and would save no transaction that is open for
longer. The handoff itself costs nothing measurable at this size. The default is 1 ms: the
requirement is that short transactions may finish, and that is the cheapest setting that does
it. `--drain-window 0` saves 0.9 ms.

## Hops in the pause

Raft's own transfer waits for the target to acknowledge the last entry before it asks for a
campaign. Here the request follows the seal on the same connection, and the target campaigns
once it has the seal, so the handoff and its own vote share one sync. The library's transfer
was not measured against it. The old leader redirects its parked requests as soon as it hears
from the new one, while that one is still committing its first entry.

## The storm

First version: freeze, export everything, and stagger partitions under a budget of 2 MB per
loop. The guess was 10 to 15 ms per partition of 1,200 contexts. It was 45 to 75 ms. A trace
showed 6 to 12 ms to export, 5 to 16 ms to import, and the rest in copies of the 1.3 MB while
the next partition's export ran on the same loop. Most of that was page faults: touching fresh
memory costs 2.5 µs per page on these virtual machines, and 15 µs if the host has to back it.

Second version: copy while serving, in 256 KiB chunks with at most two unapplied at the
target, which builds contexts and locks as chunks apply. Chunks stay out of the engine unless a
flush comes before the takeover. `bench storm`, alternating on a quiet 32-core machine. The
second column also includes two smaller changes that were not measured alone: one copy less
per entry between nodes, and at most four copying switches per node.

| | Staggered (`3478353`) | Copied (`6b1fa53`) |
|---|---|---|
| Slowest commit, ms | 186, 94, 98 | 25, 30, 26 |
| Median pause, with 5 ms between probes, ms | 77, 61, 52 | 12, 18, 13 |
| Longest pause of an unmoved partition, ms | 79, 39, 30 | 19, 18, 17 |
| Drain, ms | 716, 518, 447 | 519, 569, 526 |

At ten times the size the staggered version kept 257 of 600,000 transactions in its one run,
for a reason that was not found, and the copying version kept all.

## On small machines

On two-core machines the drained node is overloaded by the benchmark itself: it takes 3,000
commits a second, twelve times its share in production, and its network tunnel uses the same
cores. All transactions survive, but the drain takes 3.5 to 9 s, and new transactions are shed
meanwhile.

That slowness exposed a bug. Keep-alives reach only the old leader, so a copy aged on the target,
and a drain of 14.8 s aborted 571 of 60,000 transactions at the takeover. A copy's idle clock now
starts when its leader serves. SIGTERM's fixed 10 s became 10 s without progress.

Failed attempt: copying only one chunk per 20 ms while the loop's input was more than 3 ms late.
Three clusters of nine machines, two alternating runs each:

| | Slowest commit, ms | Drain, s |
|---|---|---|
| Unchanged | 402, 306, 835, 743, 494, 811 | 3.5, 3.9, 7.6, 5.9, 6.3, 5.6 |
| Yielding | 364, 350, 801, 1,628, 1,362, 1,011 | 3.6, 4.3, 7.1, 6.6, 8.0, 6.8 |

Moving leaders away is what relieves the node, so delaying the copy makes things worse. It was
five lines and was not committed. Three earlier runs that drained another machine had slowest
commits of 1.9, 3.2 and 2.2 s.

## Making the copy cheaper

Nine two-core machines, `bench storm --probe-delay 50ms`, at `2dea09b`: drains of 6.7, 8.2 and 6.5 s,
slowest commits of 861, 1,512 and 610 ms, and 160 failed payments in the second run.

`perf` showed the drained node's loop at 77% of a core, with page faults in almost half of that: each
chunk was allocated three times, and most were also written to Pebble, because payments filled the
write buffer before the takeover. An idle pair of these machines moves only 49 to 165 MB/s, and the
node had to send 132 MB. Each row adds to the one above, on the same machines.

| Step | Drain, s | Slowest commit, ms |
|---|---|---|
| One allocation per chunk; a flush skips partitions that hold a handoff | 4.4, 6.7, 4.4, 5.1 | 503, 1,585, 801, 377 |
| Chunks go to the target only; no commit announcements while queued or copying; no polling timer | 4.4, 4.0, 4.9, 3.9 | 273, 191, 591, 136 |
| The window follows acknowledgements, not applies; concurrent copies prefer different targets | 2.9, 3.0, 3.6 | 167, 348, 390 |
| Shedding from 100 ms of queue delay, not 10, while copying | 2.4, 2.7, 2.6, 2.9, 2.9 | 214, 217, 416, 298, 232 |
| `2dea09b` again, between those runs | 4.5, 3.6 | 632 with 69 failed payments, 178 |

The changes within a row were not measured alone. The repeated old runs show that the machines
themselves had become faster, so the gain is smaller than the first paragraph suggests.

The second step did not shorten the drain. The guess was TCP's receive window; `ss` showed that it
was never the limit. A trace showed each chunk waiting for its acknowledgement and then for two
heartbeats, and all four copies going to one target. On three machines the fourth step still failed
84 payments in one of two runs, so the threshold is now 250 ms.

A review found that a leader with a stalled disk lost its handoff by withholding it from the third
voter, since it cannot be part of the majority itself. Such a leader now withholds nothing.

Two more attempts, each on five clusters of 12 machines that also carried 250 payments/s per node.
The figure is the slowest payment of any driver.

| Variant | Drain, s | Slowest, ms | Failed |
|---|---|---|---|
| Unchanged, twice | 3.1 to 4.8 | 474, 401, 402, 387, 313; 274, 440, 424, 495, 415 | 0 |
| Peer messages overtake requests on the loop (`c2e7788`) | 4.1 to 4.8 | 959, 1,483, 2,247, 3,187, 1,682 | 505 |
| One chunk per pass of the queue from 20 ms of delay | 3.5 to 4.7 | 415, 519, 271, 458, 362 | 0 |

With one queue, a backlog of requests slows the copy by itself, which is the pacing that is needed.
The longest turns that remain, 50 to 130 ms, coincide with garbage collections of the 60,000 contexts.

## Copying before the drain

P6 still failed on two-core nodes that were busy for other reasons. The reproduction has 12 such machines with 250
payments/s per node and `--hot-payee-rate 20`. "Loaded" adds the `verify` of 00b4770, whose snapshots pin three quarters
of all partitions and leave the machines about 85% busy. A drain then has to move 66 MB with almost no CPU to spare, and
every second of it brings 3,000 more commits. A profile had a third of the server's time in `memmove` and `memclr`, which
on these machines means page faults. No pacing can help, as the two attempts above showed: the work has to leave the drain.

A leader now exports contexts that have been unchanged for a second, and one follower builds them. That reuses the
chunks and the standby of the copy phase. Only the timers age, so the switch exports those again, at 40 bytes a context.

| Build | Load | Drain, s | Slowest payment of the storm's driver, ms | Aborted of 60,000 |
|---|---|---|---|---|
| 00b4770 | Production | 3.5, 3.6, 4.9 | 324, 272, 679 | 0 |
| | Loaded | 7.7, 19.4, 5.4 | 2,689, 15,008, 488 | 0, 9,448, 0 |
| The two small fixes below, alone | Loaded | 9.2 | 2,372 | 0 |
| Background copy | Production | 0.51, 0.67 | 161, 253 | 0 |
| | Loaded | 0.39, 1.0, 0.77, 1.9, 1.4, 0.97, 1.2 | 132, 273, 413, 3,193, 767, 488, 533 | 0 |
| | Loaded, `--hot-payee-rate 5` | 0.83, 0.98, 1.05 | 254, 397, 529 | 0 |

The drained machine varied, and the builds did not strictly alternate. In the 19 s drain, the queue delayed the renewals
beyond the idle timeout. That can still happen to a node that stays overloaded for so long.

In the last four loaded runs at a threshold of 20, the other driver's slowest payment rose after the drain to between 2.6
and 15 s. A payment took 30 to 40 ms there, so a payee that is read 20 times a second had a growing lock queue. With a
threshold of 5 on the same machine, that driver's slowest payments were 361, 486 and 654 ms. The run with 3,193 ms also
paused a partition that did not move for 0.9 s. Its open transactions committed within 692 ms; the pause was not explained,
and did not recur in six runs that drained the same machine.

On the 32-core machine the transactions open faster than they are copied, so little changes: drains of 434, 635 and
517 ms against 1,244, 528 and 612, alternating, with slowest commits of 51, 50 and 32 ms against 90, 33 and 47.

The two small fixes:

- The chunk's buffer came from a pool that mostly held small ones, and grew anew each time: 19% of the profile.
- `node drain` made its flag durable by flushing Pebble. That competed with the drain, and once outlasted the command's
  timeout of 5 s. The flag now goes through the log.

What failed first:

- **Copying again a second after the takeover.** Ten new leaders then sent 66 MB to the drained node, which stalled for
  a second. On three nodes the slowest commit rose to 142 and 310 ms. An imported context now waits 15 s. Keeping the
  chunks across the term would avoid that gap, but weakens the rule that a handoff is valid for one takeover. It was not built.
- **Deferring the chunks' writes,** as the copy phase does. The next checkpoint then wrote them all in one batch. This
  was changed together with the delay, and not measured alone.
- **Charging the copy five times its size in the bulk queue.** At the memory limit, jobs that copied nothing kept the
  queue full, and a review measured 15 s instead of 0.1 s for a 6 MB transaction. The copy now waits outside that queue.

The price is that an idle transaction's writes are replicated twice, and kept by three replicas until it ends. Not
writing those chunks to Pebble would be cheaper, but a restarted target would then lose contexts in a planned switch.

A renewal that arrived between a context's copy and the takeover was lost, so nearly continuous switches could expire a
live transaction. It now marks the timers for export, and a former leader forwards it.

## Active transactions, and the end of the background copy

The figures above were flattered. `bench storm` loaded its background accounts after the transactions had opened, which
gave the background copy three seconds. It also never touched an open transaction. With both corrected, and each
transaction adding a row at half the node's statement capacity, a two-core drain took 13.8 s with a slowest commit of
14.2 s (one run on a shared machine). The background copy does nothing for such transactions, and it logged and stored
each one that paused for a second.

**What it must cost.** A context is 1,000 bytes of values, three keys and a header: 1.2 KB, so 72 MB for 60,000. The old
leader copies that eight times (export, command, Raft's clone, log batch, log group, frame, and into the kernel twice),
which is 0.1 s at 5 GB/s. Raft's clone is fresh memory, at 0.6 ms per MB of page faults or six times that if the host has
to back it. About ten cache misses per context add 0.07 s. So a drain needs 0.2 to 0.3 s of the loop, which is 1 to
1.5 s at the fifth that bulk work is guaranteed. The volume was never the problem.

**What it did cost.** In a profile of two seconds of that drain, the copy had 85 of the loop's 1,474 ms. It advanced by a
chunk per turn and two per round trip, and turns were long because statements were slow: 148 of their 399 ms went into the
lock table's tree, which misses the cache at every comparison. Collections took 300 to 400 ms of CPU each, and the chunks
of slow copies were flushed to Pebble.

| Change | Effect by itself |
|---|---|
| Delete the background copy | About 170 lines and five constants fewer. Idle transactions now cost what just-opened ones do |
| Key locks in a hash table, with a lazily built tree (`6c1086f`, replaced) | Removed the tree from the profile, but collections still took a quarter of the node: a lock had nine pointers |
| Thin locks, and writes kept in their handoff encoding | A context is three objects whatever its number of keys. `BenchmarkHandoffOfStorm`, per context: export 5.3 to 3.2 µs, import 9.2 to 5.2 µs, collection 3.7 to 2.4 µs (one run each, shared machine) |
| Chunks in the loop's bulk share | With the rows above, on an idle machine: drain 2.8 s, slowest commit 361 ms at 48,000 statements/s |
| The oldest copy first, instead of four in turn | 1.3 s and 92 ms in the next such run, which also had permits. A run under `perf`, on memory that the machine had never touched, took 3.0 s and 902 ms |
| One buffer for the chunks' commands | Page faults there were 42 ms of the copy's 93. Taking the largest spare buffer had not helped, since payments took it first |

Alternating on an idle 32-core machine, with `--server-cores 2`. The new build (`62068ae`) also has the scheduler, permits
and the engine's own memtables. All 60,000 transactions survived every run.

| Storm | Build | Drain, s | Slowest commit, ms |
|---|---|---|---|
| Active, 48,000 statements/s of a capacity of 117,000 to 139,000 | `88909db` | 5.2, 1.9 | 2,367, 1,180 |
| | New | 1.2, 0.83, 0.83 | **111**, 64, 53 |
| Just opened, and two more drains within 6.4 s | New | 0.58, 0.57 | 54, 66 |
| Idle for 3 s | New | 0.59 | 25 |

There is little slack for active transactions. On the shared machine, whose statement capacity was a third of that while
the commits and probes stayed the same, the node was overloaded: 4.5 s, and 1.9 s for a new payment that awaited its permit.

Wrong guesses:

- **That deltas per context were needed.** A partition's copy takes tens of milliseconds, so under a tenth of its
  contexts change meanwhile. They would have needed a new format, and a second path for released locks.
- **That fewer objects would make collections negligible.** They fell by a third. The rest is cache misses on the
  contexts themselves, which exceed the 512 bytes up to which Go's collector scans objects span by span.
- **That a copy could be kept across switches.** It was not built, since nothing is left for it to gain, and it weakens
  the rule that one takeover consumes a handoff.

**The seal.** Deltas would matter for large contexts that change all the time, since each goes into the seal whole. In
the simulator, 100 contexts of 200 KB on loops 30 times slower made a switch fail to end within a minute. Statements may
now outdate one step (4 MiB) of copies per handoff. After that, those of copied contexts wait for the next leader, while
commits and new transactions go on. That bounds the seal for any size, and works with format-1 peers.
The same test later found a turn of 508 ms on those loops, which wrote 16 MiB of deferred chunks to the engine at once.
That limit is now a step too. Handoffs of 4 to 16 MiB per partition are therefore stored, at a cost that was not measured.

**Successors.** Rotating among the voters left one of three nodes with two thirds of the leaders under continuous
drains. A leader now picks the voter with the fewest. With a drain every 500 ms at 90% of a capacity of 51,000 to
56,000 payments/s (`--hot-payee-rate 5`, three nodes that share 32 cores), the slowest payment took 68, 72 and 125 ms.
Two nodes still have to lead what three did: limited to two cores each, they
served about 22,000 payments/s of a capacity of 25,700, so 90% of that capacity is an overload while the drains last, and
the slowest payment was 2.6 s after six seconds. Returning the leaders at an undrain would help only between drains, and
would give a restarted node its load with cold caches. It was not built.
