# Limits on connections, memory and disk space

Measured on a shared 32-core machine that was busy with other work. Figures are from one run unless stated.

## Problem

Three resources had no bound, and one client could take each of them. The tests in `internal/server` and
`internal/sim` show it on the first release:

| Test | First release | Now |
|---|---|---|
| 256 idle clients at a limit of 256 descriptors | No further connection is accepted | Served |
| 1,000 concurrent reads of a 1 MiB value: peak memory of the node | 1,591 MiB | 164 to 274 MiB |
| 300 connections that each send 4 MB: peak memory | 2,299 MiB | 525 MiB |
| Three full disks and a restart | No leader is elected | Reads and deletes are served |
| Filling a disk of 768 MiB with 1 KiB rows | The node exits | Writes are refused |
| Start on a disk that another program has filled | The node exits | It serves |

## Connections

**Refuse, or close an idle one?** Refusing at the limit lets a leak lock out every new client and the
operator, so it needs a second pool for administrators, which must be chosen before the handshake has told
who is calling. Closing needs neither. Clients of both builds dial again on their next request, and no
transaction belongs to a connection. The node therefore always closes, and logs and counts it. If more
clients are active than the limit admits, they take turns and pay for a handshake each time.

With 1,200 clients of the first release on three nodes that admit 512 connections each, all 46,429 writes
succeeded, the slowest in 760 ms. But 25 clients failed to connect, since the burst closed them during their
handshake. A connection now lives for at least 250 ms, and the accepting goroutine waits for that. In two
further runs nothing failed, with 30,311 and 32,095 writes, of which the slowest took 2.8 s and 0.8 s.

Idleness is measured in accepted connections instead of time, which costs a request one atomic load. The
victim is the oldest of 64 samples, since an exact order would need a lock on each request.

## Responses

The size of a response is unknown until its rows are read, and the requests are tiny, so pausing the reader
comes too late. Three options were considered, and only the last was built:

- A window of reads per connection, each reserving the largest page. It would limit payments to a few in
  flight, and lock waiters would fill it.
- Refusing with `OVERLOADED`. A first statement then fails, and 2,000 clients retry in step.
- Reading the result, and discarding it if it is large and its connection has no room. The request waits in
  the connection's queue with its size known, and runs again once that much is granted. This doubles the reads
  of a client that is behind, and costs a small result one size computation.

A quota per node needs a way out: enough clients that never read would hold all of it. Only then, and only
after a second without progress, is such a connection closed.

That second first applied to incomplete requests too, and closed healthy clients: with six copies of the test of
300 large requests on two cores, 13 of 13 runs failed. A build that only logged its verdicts, in 18 runs of three
copies, found 228 stalls. In 14 the ticker had shortened the interval to 0.6 s or less after a delayed check. In 47 the
bytes were in the node's own receive queue. Most were real: the client, which encodes 1.2 GB at once, sent nothing on a
connection for up to 4 s. The checks are now a full second apart, and a request may pause for the 10 s after which a
client counts as gone. Responses keep the second, since route listings wait for their quota.

The gateway repeats the whole call in the same way, which its callers may do too. gRPC reports neither the
size of a request before it is read nor when a response has left. Calls therefore reserve 4 MiB for the
moment of the read, and a large response is the buffer pool of its own encoding.

A wrong guess: the backlog of callbacks was blamed for the memory of large requests. Idle connections were
another cause, since each kept the buffer of its last frame until the next one arrived.

A large request keeps its reservation until it is answered, so that commits wait for the log outside the
node. It may wait for a lock that a later request releases, so the reservation also ends after a second.

A client resends a request that is unanswered for a second, so the copies of waiting reads would lengthen
their own queue. The node cannot tell them from other callers' reads of the same key. The client therefore
omits the copy while large results of earlier requests keep arriving. Clients of the first release still send it.

A gateway's `Execute` collects up to 4 MiB in several round trips, which at first [counted only once it was complete](bugs/incomplete-execute-results-escape-quota.md).

## Full disks

A full disk used to count as stalled. That moves leaders away from one node, but with all nodes full nobody
campaigns. It is now a preference, like a drain. Two further cases followed from that:

- Equal disks fill within seconds of each other. The first used to become a learner and drop its appends, so
  it would never have received the deletes. It now stays a voter until half of its reserve is gone.
- With two full disks, the third node led and filled the one remaining full voter until it crashed. A write
  now needs space on a majority.

Deletes freed nothing, because Pebble compacts only when level 0 grows. One compaction of the whole range needs
as much room as it keeps, so the node compacts the range of one bottom table at a time. On three disks of
1 GiB, deleting half of 453 MB of rows left 226 MB on two nodes within 8 s. The third stopped at 302 MB, where
it no longer was short of space.

The first test of this passed even without those compactions, because its own later writes prompted Pebble's.
Waiting for the space before writing again found a real fault: the deletes of 3,000 large rows are so small
that they stayed in the loops' write buffers. Those are now flushed first.

A compaction that does not fit must not take the log's last bytes, so it fails 8 MiB earlier and is repeated.
The reserve was a tenth of a small disk, which is less than the unflushed writes of a bulk load. It is now a
quarter, and still at most 1 GiB.

The reserve file is deleted when a write needs it, not when the disk gets full. A program that is still
filling the disk would otherwise take that space too.

Still open: a learner that needs a snapshot refuses it while its disk is full, so deletes do not reach it.
Accepting snapshots would let it fill the rest of its disk, and discarding its replica would repeat the
copy for ever on a disk that is too small.

## Cost

Server CPU per payment in `bench payments --rate 4000 --duration 8s`, without and with the limits on connections
and memory. The two builds of each pair ran at the same time, so that they met the same load of the machine.

| Build | Milliseconds in four pairs |
|---|---|
| Without | 0.711, 0.643, 0.683, 0.618 |
| With | 0.712, 0.638, 0.688, 0.627 |
