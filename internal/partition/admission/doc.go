// Package admission bounds the work in progress on one event loop, by granting permits to clients.
// The client's side is in internal/router. The measurements are in journal/admission.md.
//
// A Window belongs to its loop. Only RecordEnqueue and QueueStatus are safe for concurrent use. The caller reports
// each queued request, proposal and apply, and calls GrantPermits at the end of each turn.
//
// # The window
//
// The window holds the loop's queued requests, its unapplied proposals, the permits that it has
// granted, and their requests while a leader parks them. A slow processor, log, follower or apply
// therefore fills it, and idle transactions and lock waiters do not. Its size is a minimum, 64 by
// default, plus what the loop completes in 10 ms and one base latency, which is its fastest recent
// replication, up to 100 ms.
//
// A transaction's first request, or a read outside a snapshot, needs a permit of each loop that it
// addresses, and the client sends nothing until it has them all. Later statements, commits and
// resent requests need none.
//
//   - While the window has room, the loop executes every request. A client assumes as many permits
//     as the last response reported, which is one each for hundreds of clients, or 64 before any
//     response.
//   - While it is full, a response only renews the permit that its request used, and none once the
//     window is exceeded by its size, or by three times that while many clients wait. The clients
//     that hold a permit thus pace themselves, without further messages.
//   - A client without a permit queues its calls and sends AcquirePermits. The loop holds up to 16
//     such requests per connection and queue for up to 5 s, and answers the connections in turn as
//     room appears. While any wait, it withholds every 16th renewal, so that all get their turn.
//   - The loop refuses first requests without a granted permit once the window is exceeded by 16 times
//     its minimum or, while many clients wait, once they have been queued for 700 ms. The client
//     reruns a refused transaction through its queue.
//
// A connection that leaves its permits unused for a second gets only one per 250 ms, until it uses
// one. While the queue is long, a single unused grant has that effect on a new connection.
//
// # Many clients
//
// More clients than the window's minimum hold more permits than it has room for. A first request that is
// its transaction's only one holds no lock, so it waits in the loop. Up to 300 ms of those count outside
// the window, except in a lasting overload. Each turn starts 16, which keeps the turns and so the hold
// times of locks short. The responses report that queue, and a client then waits longer before it
// watches for a failover. After a stall, clients with about one call each keep their permits. See journal/many-clients.md.
//
// # Lower shares
//
// Batch work assumes no permit, and a status query that forces an outcome waits in the loop. Both get
// the lowest quarter of the window, or else one turn per 16 and 4 normal permits. While the loop has
// served a normal call within a second, they are also paced, to 500 KB and 4,000 queries per second.
// The query of a failed commit or a rollback, whose transaction holds locks, has PERMIT_EXEMPT and does not wait.
//
// # Backlog and overload
//
// The client's queue is first in, first out. A call that has waited for 500 ms becomes stale. Stale
// calls get permits only while the window is less than a quarter full, and once there are any, the
// newest fresh call goes first. A burst thus completes behind the current load. Once fresh calls
// have left no room for stale ones for 1.5 s, the loop reports a lasting overload, and the client
// refuses calls. Waiting calls follow a change of leader, also for a partition whose permit they hold.
//
// A stall is a failover, a change in a voter's health, a proposal that took 250 ms, or a catch-up of
// this loop for which a quorum waits. It does not count as overload, and a backlog that begins within
// a second of a pause has its own rules:
//
//   - After a switch or a stall, stale calls go first in three of four turns, so the order stays
//     close to that of arrival. That covers 1 s of work, plus, for a longer stall, the calls that arrive
//     during it at the loop's highest recent rate, so a large burst gets no precedence. After a stall, more
//     stale calls get the window up to three quarters of its minimum below its size.
//   - After a stall, the overload is lasting only after 15 s at 1.25 times the capacity or more, and
//     later in proportion to a smaller excess.
//
// Started transactions can still exceed a node, which then stops reading its clients.
package admission
