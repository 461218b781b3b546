# The I/O path

## Problem

At 750 payments/s on three nodes, a payment took 66 system calls and 2.3 syncs, and half of its CPU time went to waking threads.
A request passed from a reader's goroutine to the loop, from there to the log's writer, and back.

## Decision

- Each loop polls its own sockets, and resumes their readers as coroutines. TLS, framing and quotas remain sequential code, and the wire format is unchanged.
- Connections are distributed over the data loops in turn. A message for another loop goes through that loop's inbox, and takes its mutex.
  The control loop reads the pings, and snapshots keep a goroutine.
- Idle loops wait in Go's network poller and wake each other through an eventfd, so one thread serves a lightly loaded node.
- All loops share one log, since a log per loop would multiply the syncs. A group is one `io_submit` with `O_DIRECT` and `O_DSYNC`.
- The trailer's header goes to `wal/TRAILER` through the page cache before each acknowledgement. An idle log still syncs it in the segment.
- While the log is busy, an additional processor is kept occupied, so that system calls do not wake the runtime's monitor thread.

These options were rejected by reasoning, and not measured:

| Option | Reason |
|---|---|
| `io_submit` on the loop, or as a raw system call | It can block on a frozen file system or a stalled journal. A raw call would then also block the collector, and with it the pings |
| `io_uring` | Default container profiles deny it |
| A blocking `epoll_wait` per loop | Each message for another loop would wake a thread |
| The trailer in a mapped page | A page fault can block on the disk, and cannot be preempted |
| The trailer as a second direct write | It doubles the device's writes |

## Measurements

All runs had three nodes and the client on five CPUs of a heavily shared machine, and verified their balances. They lasted 3 to 6 s.
Figures are µs of server CPU per payment. The baseline is 702112f, with its own driver. The default was two loops.

`handoffdb bench payments --rate 750 --partitions 150 --accounts 50000`:

| Comparison | Before | After |
|---|---|---|
| Polled sockets alone, at 20% steal | 1,861 | 1,973 |
| Polled sockets and the direct log | 1,462 | 1,121 |
| The occupied processor alone, one loop | 1,255, and 1,369 at 17% steal | 1,012, 995 |
| The occupied processor alone, two loops | 1,121 | 1,094 |
| Everything | 1,919, 1,686, 1,704 | 1,179, 1,340 at 6% steal, 1,152 |
| p99 of those runs, in ms | 8.3, 4.7, 5.2 | 5.1, 6.4, 4.8 |
| Everything, `--loops=5` | The same three | 1,272, 1,395, 1,348 |
| Everything, in the quietest period, one run each | 1,462 | 634 with one loop, 837 with five |

Saturated, with `--partitions 150 --server-cores 2 --hot-payee-rate 20`, one run each: 178 before, 162 with one loop, and 157 with two
at 6% steal. The rates were 16,500, 17,100 and 21,500 payments/s.

A kernel worker completes an asynchronous sync, and its time is not charged to the node. Part of the log's gain is therefore only moved; it was not measured.

**Wrong guess.** Polling the sockets was expected to gain by itself. The one, disturbed run showed nothing while the log's writer still woke threads.

## One event queue for all loops

With a queue per loop, more loops cost more at a low rate. Whenever the runtime's poller returned two goroutines, it started a second
thread, and the two threads then woke each other. Now all data loops, their readers and the log's writer are tasks of one `Poller`,
and further workers join only after 0.4 ms of work or before a long turn. The default became one loop per core, up to 8.

| Option | Reason against it, not measured |
|---|---|
| Lower `GOMAXPROCS` at a low rate | One processor did cost least (1,134 µs with 8 loops, against 1,666), but compactions and handshakes would share it in slices of 10 ms |
| Move partitions between loops | A loop owns its store's buffer, its permits and its timers |
| Nest each loop's queue in the first | One more `epoll_wait` per event, and one loop still decodes all requests of a connection |

`--rate 750 --partitions 150 --accounts 50000` for 8 s on five CPUs, at load averages of 50 to 180, in µs per payment. Each row is one
period of alternating runs. 702112f cost 1,690 in that of the first two rows, and 2,051 and 2,046 in that of the last.

| Change | Before | After |
|---|---|---|
| One queue, 8 loops | 1,378 | 1,115 |
| One queue, 1 loop | 972 | 982 |
| A deferred outcome joins a batch of any loop, and consecutive short turns flush once; 8 loops | 1,100, 1,129 | 1,071, 944 |
| Its disk bytes | 9,137, 9,240 | 8,293, 8,211 |
| The same build with 1 loop | | 1,048, 902 |
| That change, the writer as a task, and 5 loops in place of 2 | 1,085, 1,097 | 1,006, 1,030 |

With all later changes, those to replication included, the default took 959, 1,048 and 919, against 1,940, 2,009 and 1,778 for 702112f. That is 49 to 52%, and the
target is 45%. The p99 was 12.6, 16.1 and 7.4 ms, against 13.0, 13.8 and 7.1.

The writer as a task reverses the rejection of `io_submit` on a loop's thread. It is still a blocking system call, and a spare worker takes
over after 10 ms, which is when the runtime would have noticed. On an idle log that takes 100 ms.

## Sockets close before the address space is released

The kernel destroys a process's asynchronous I/O context, which takes two RCU grace periods, and frees its pages before it closes its sockets. Peers therefore
noticed `kill -9` late. `bench failover --faults kill` gave 61 to 107 ms, against 9 to 20 for 702112f. A node with many gigabytes would be late without that context too.

| Option | Verdict |
|---|---|
| A blocking write on its own thread | Not measured. It restores the thread wake-ups that the direct writer removed |
| `io_uring`, whose teardown is asynchronous | Default container profiles deny it |
| A thread with its own descriptor table | The last thread to leave the address space releases it, and nothing determines which that is |
| **A child process that shares only the address space** | Chosen. It takes 40 instructions, since it can use neither the runtime nor a stack |

Three kills each, on four CPUs of a busy machine: 82, 107 and 79 ms without the child, and 6, 16 and 8 ms with it.

The late closing also kept the directory locked until the last write had ended. The child now keeps a second lock for that. The costs: `ps` shows two processes, a
signal to the whole process group or cgroup still has the delay, and so has arm64, for which no machine was available to test the assembly.

**A pause was no regression.** One run had taken 689 ms against 467. In three alternating runs of `bench failover --faults pause --repeats 3` on an idle machine,
the nine failovers of 702112f took 369 to 570 ms, and no payment of this build took over 473 ms. Scheduling delays extend the timeout up to 700 ms by design, which probably explains that run.

## Fewer wake-ups at a low rate and when idle

| Change | Measure, on a busy machine | Before | After |
|---|---|---|---|
| The occupied processor renews its time slice, so the runtime does not preempt it | Signals and `futex` calls per second and node at `--rate 750`, one run each | 45 and 547 | 0 and 115 |
| Pings aligned with the wall clock; the check of the loops joins their wake-up; raw reads of `schedstat` | Percent of a core of three idle nodes with 1,000 replicas, side by side | 1.35, 1.47, 1.91 | 1.05, 1.06, 1.40 |

The first row's runs had unequal competition for their CPUs, so only its signals compare exactly. The second was measured with the `schedstat` files kept open, which
exceeded the node's budget of descriptors and was replaced.

**The aligned pings alone were not enough:** 1.8 to 3.1% with 3,300 replicas. They read the wall clock at the end of their turn, but a timer counts from its start, so
each sample of the CPU times would move them off the alignment for up to 2 s.

With everything, in three alternating runs on an idle 32-core machine. Steal time was recorded only for this build's payments, and was below 0.2%.

| Measure | 702112f | This build |
|---|---|---|
| `--rate 750 --partitions 150 --duration 12s`, µs per payment | 2,166, 2,062, 2,304 | 890, 950, 963 |
| Its p99, ms | 4.1, 3.6, 4.1 | 3.5, 3.9, 3.9 |
| Idle, 3,300 replicas, percent of a core from 15 to 27 s after the start | 1.3 to 1.5 | 1.4 to 1.9 |
| The same on the node with the controller | 1.62, 1.59, 1.76 | 1.81, 2.01, 2.05 |
| Nine failovers after a kill, ms | 18 to 30 | 6 to 10 |
| Nine failovers after a pause, ms | 370 to 475, median 384 | 424 to 472, median 464 |

The ratio of the medians is 0.44, and the pairs give 0.41, 0.46 and 0.42. An earlier set with only the first change and the aligned pings gave 0.52, 0.46 and 0.52, so
the margin is within the machine's noise. A pause is detected 350 to 450 ms later, depending on the time since the last ping. The higher median is presumably that phase, which was not checked.

Two attempts are not in the product:

| Attempt | Without | With | Reason |
|---|---|---|---|
| The only active worker waits in a raw `epoll_wait` (`drafts/wait-on-processor.patch`); µs per payment at `--rate 750` | 1,004, 1,250, 1,116, 990 | 1,141, 1,198, 1,371, 1,379 | The sockets are also in the runtime's poller, whose thread then wakes for each packet too |
| A client connection with 10,000 requests/s flushes after 100 µs (`drafts/delayed-client-flush.patch`); client µs per payment, saturated two-core nodes | 63, 65, 76 | 54, 65, 67 | About 9% relative to the servers' cost in the same runs, for a new threshold that can delay a lock's holder by 1 ms |

The saturated driver's profile is flat: 15% for sending, 11% for allocation, 10% for waiting on responses, 9% for the scheduler, and 11% for the benchmark itself.
Halving it needs another interface, as cache-misses.md concluded.

## Open

- What remains at the low rate is mostly the kernel: 13% in sends, 12% in waking up, 8% in `io_submit`. Only fewer messages and syncs would help.
- Half of an idle node's timer wake-ups are the 100 ms ticker of Pebble's compaction scheduler. Only a constructor for tests omits it.
- More loops divide the memory limit and the window to each peer.
- Every large response locks one `quota.Pool`. Small ones take no lock of it.
