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

## Open

- The default costs 61 to 79% of the baseline, and the target is 45%. More loops cost more at a low rate and write more to the disk, probably because
  a deferred outcome joins only a batch of its own loop. The default loop count is unchanged until that is solved. More loops also divide the memory limit.
- The kernel destroys a process's asynchronous I/O context before it closes its sockets, which may delay the detection of a crash. This is unmeasured.
- One loop decodes all requests of a connection, and every large response locks one `quota.Pool`.
