# Transport

## Problem

A production node commits about 250 payments/s, so nearly every message finds its threads asleep. Waking them costs far more than encoding or copying: a 200-byte echo takes 4 µs of server CPU in a batch, and 130 µs alone. The transport therefore has to minimize wake-ups per message, never block an event loop, stay small for 10,000 idle clients, and notice a healed network quickly.

All numbers: Go 1.26.8, a shared 32-core AMD EPYC virtual machine, loopback, three alternating runs, all shown.

## Who writes, and how

An echo server in its own process (GOMAXPROCS=4): one reader goroutine per connection hands requests to one loop goroutine, which sends and flushes. Server CPU in µs per 200-byte request.

| Variant | One request after each 1 ms sleep | Batches of 64 |
|---|--:|--:|
| Goroutine per flush, ordinary system calls | 190, 276, 260 | 6.2, 5.3, 6.0 |
| Inline write, ordinary system calls | 189, 203, 213 | 5.2, 5.1, 5.2 |
| Goroutine per flush, raw system calls | 141, 154, 193 | 5.0, 4.4, 4.8 |
| **Inline write, raw system calls** | 132, 139, 169 | 4.0, 3.7, 4.1 |
| The same under TLS 1.3 | 134, 211, 163 | 4.2, 4.3, 4.5 |

The expected gain was the inline write: `Flush` writes without blocking on the caller's thread, and starts a goroutine only for what the kernel does not take. By itself that saved 1–26% at thin load. The larger gain, 26–44% by itself, came from `RawSyscall`. The likely cause is that entering an ordinary system call wakes the runtime's monitor thread; this was not traced. A non-blocking socket does not need that accounting. Since a raw call cannot be preempted, one write is limited to 256 KiB. In a real node the log's `fdatasync` is an ordinary system call, so the gain there may be smaller.

`tls.Conn` treats a partial write as fatal, so the non-blocking logic is a `net.Conn` beneath it, and plaintext and TLS share one path. TLS adds 4–16% in batches; at thin load the difference is within the noise.

## Idle connections

Send buffers and 64 KiB read buffers are borrowed from a pool only while they hold data, and a connection keeps 2 KiB to read into. With 10,000 connections that had each made one request, the server used 8.2 KB of heap and stack per connection, and 21 KB under TLS. Accepting one and serving that request cost 0.5 ms of CPU, and 1.7 ms under TLS (one run each).

A test found that a closed connection went on reporting its discarded backlog, which would have paused its reader forever.

## A silent cut

A sender wrote every 20 ms while a socket filter dropped all of the receiver's packets. The table gives milliseconds from the end of the cut to the first fresh message, the worst of three runs.

| Length of the cut, s | 0.3 | 0.7 | 1 | 1.5 | 2.1 | 3.5 | 4 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| TCP's own backoff | 21 | 806 | 489 | 1656 | 1088 | 3143 | 2611 | 6271 |
| **`TCP_USER_TIMEOUT` 1 s, connect timeout 700 ms** | 19 | 578 | 245 | 638 | 259 | 78 | 499 | 360 |

The price is that nodes more than 700 ms apart cannot connect. A timeout is not reported as a disconnect, because it says nothing about the peer's process.

## Which process is newer

A node must receive nothing from a peer's old process after it has heard from the new one. Incarnations are random, since neither a clock nor a disk can be trusted to order them. Taking the last handshake as the newest is wrong: a dead process's connection can wait in the accept queue of a paused node, and would evict its successor. So a connection counts only from its first message. A dialer sends one only after the reply, which proves that it was alive at the reply, so the order of replies is the order of processes.

Each connection carries messages in one direction. Sharing one between both would let acknowledgements travel with data; that was not measured. It would need a tie-break between simultaneous dials, and a proxy could no longer cut one direction. The answers to appends later took the connection of those; see [packets.md](packets.md).

## In a whole cluster

`handoffdb bench payments --duration 4s --accounts 50000 --server-cores 2`, three nodes, in payments per server core-second. Other processes kept the load average between 6 and 35, so the saturated runs are noisy.

| Variant | `--rate 750` | `--rate 0` |
|---|--:|--:|
| Default | 526, 523, 492 | 5148, 4767, 3827 |
| `--tls` | 496, 498, 468 | 4477, 4061, 4102 |
| No ballast | 519, 555, 491 | 4500, 3885, 4253 |

TLS costs 5–6% at thin load. At saturation it lost 13% and 15% in two pairs of runs, and gained 7% in the third.

The ballast is an untouched 64 MiB allocation. A node's live Go heap is under 10 MB, since the block cache lies outside it, so by default it collects very often. These runs cannot separate the ballast's gain from noise, but the runtime's counters can: over a 4 s run at 8,000 payments/s (six nodes each), a node collected 5–8 times with the ballast and 54–82 times without, and the collector's share of the available CPU was 0.1–0.3% against 1.3–2.4%. Resident memory rose from 63–101 MB to 130–181 MB under load, and stayed at 25 MB when idle. A higher `GOGC` was not measured; it would also multiply the heap of a node that holds 60,000 open transactions.
