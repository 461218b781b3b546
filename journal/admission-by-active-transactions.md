# Admission by active transactions, and pushed leader changes

With 3,000 clients at ten times the capacity, goodput is a third, and almost nothing with deadlines of 1 s.
The admission rule below gained no goodput, and broke tests. Its patch and that of the pushed leader changes are in `journal/drafts/` of
commit 50f2f991. The latter entered the product in 0bf3b501. `renewed-permits.md` continues both.

All timed figures are single runs of `bench overload --duration 4s --hot-payee-rate 5 --flood-concurrency 0`, on
six CPUs of a shared machine for three nodes and the driver. 10,000 clients exceeded the limit of open files.

| Unchanged admission | Capacity/s | Goodput ratio | Worst 2 s | Recovery ms | Unknown |
|---|--:|--:|--:|--:|--:|
| 1 client, factor 10 (6% steal, so disturbed) | 19,490 | 0.85 | 0.70 | 50 | 0 |
| 3,000 clients, factor 2 | 13,683 | 1.01 | 0.89 | 1,150 | 0 |
| 3,000 clients, factor 10 | 14,546 | 0.33 | 0.12 | Over 4,000 | 0 |
| The same, `--timeout 1s` | 11,248 | 0.03 | 0.00 | 3,150 | 17,037 |

## The admission rule that was tried

A loop counts a transaction until it ends, waits for a lock or is idle. Its limit follows the delay of queued
requests and proposals. A transaction's only first request may queue in the node, while those to several partitions
never do. A client has a window of unanswered first requests, which shrinks when a response reports a full loop.
At a window of 0 it asks for permits. One queue type serves both sides, and the four detectors are gone.

| Step, with 3,000 clients at factor 10 | Ratio | Worst 2 s | Recovery ms | Simulator |
|---|--:|--:|--:|---|
| Idle after 25 to 50 ms | 0.36 | 0.10 | Over 4,000 | Both known issues of distant clients vanished. Stale calls filled the window after an overload, so new ones took up to 455 ms |
| Stale calls in a third of the limit; phases of 3 s | 0.12 | 0.07 | Over 3,000 | Not run |
| Limit capped while many clients wait, idle after 50 to 100 ms | 0.40 | 0.08 | 900 | 300 clients at factor 2 fell to a ratio of 0 |
| Requests and permits in one queue, with a bound of 300 ms | Not run | | | 300 clients held 0.6. Four existing tests still failed |

The wrong guess was that the loop sees the delay. In the second run a node used 80% of its core and measured little
delay, so its limit grew to 1,045, and then 3,054 requests and proposals were in progress at once. The queue was probably in the
driver, which started about 100,000 arrivals late. A transaction that waits there looks idle, and so admits another.

Before the last step, seed 180 of `TestRollbackSeeds` left a transaction open. The cause was not traced. A rollback that
overtakes a queued first statement would explain it.

Next to try: a driver with CPUs to spare, and a window that shrinks with the client's own round trip.

## Pushed leader changes

A client probed a follower every 100 ms for each partition with a silent call. It now leaves one request at the node of each
other replica, which answers it with the changes since a version. Subscribing every session permanently was rejected by
calculation: at 10 µs per write, each switch would cost each replica's node 100 ms with 10,000 clients.

In the simulator, 300 clients follow the failover of a paused node with no probe, and every payment takes under 1 s. The
effect on real processes is not measured. The probe pacer (72 lines, 3 constants) and the leader queries of the permit
queue are deleted. The publisher and the watches have about 220 lines and 6 constants.

Requests are still resent after 1, 3 and 7 s, and slow probes no longer delay that. A leader can drop a superseded
request without a response, so each such path needs an answer before those resends can go.

## Batch work

Scheduling a marked request as bulk work, with an ordinary permit, did not help and was removed. Beside 500 concurrent
writes in the simulator, the slowest payment took 2.9 s with the mark and 2.4 s without. With the separate queue of that patch
`admit-node-queue`, it took under 250 ms.
