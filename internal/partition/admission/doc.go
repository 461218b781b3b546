// Package admission bounds the work in progress on one event loop, by granting permits to clients.
// The client's side is in internal/router. The measurements are in journal/admission.md.
//
// A Window belongs to its loop. Only RecordEnqueue is safe for concurrent use. The caller reports
// each queued request, proposal and apply, and calls GrantPermits at the end of each turn.
//
// # The window
//
// The window holds the loop's queued requests, its unapplied proposals, the permits that it has
// granted, and their requests while a switch parks them. A slow processor, log, follower or apply
// therefore fills it, and idle transactions and lock waiters do not. Its size is a minimum, 64 by
// default, plus what the loop completes in 10 ms and one base latency, which is its fastest recent
// replication, up to 100 ms.
//
// A transaction's first request, or a read outside a snapshot, needs a permit of each loop that it
// addresses, and the client sends nothing until it has them all. Later statements, commits and
// resent requests need none.
//
//   - While the window has room, the loop executes every request. A client assumes as many permits
//     as the last response reported, which is one each for thousands of clients, or 64 before any
//     response.
//   - While it is full, a client queues new calls and sends AcquirePermits. The loop holds up to 32
//     such requests per connection for up to 5 s, and answers the connections in turn as room
//     appears. With thousands of clients, each gets a few permits per second.
//   - Once it is exceeded by 16 times its minimum, the loop refuses first requests without a granted
//     permit. The client reruns a refused transaction through its queue.
//
// A connection that leaves its permits unused for a second gets only one per 250 ms, until it uses
// one. While the queue is long, a single unused grant has that effect on a new connection.
//
// Grants are a few windows per round trip, which can be less than a distant client needs. Each
// response that reports room therefore lets one waiting call assume a permit, if the shortest round
// trip of an AcquirePermits is 10 ms or more, and the latest was at most a quarter longer. The
// shortest is that of the last 1 to 2 s with such requests.
//
// # Backlog and overload
//
// The client's queue is first in, first out. A call that has waited for 500 ms becomes stale. Stale
// calls get permits only while the window is less than a quarter full, and once there are any, the
// newest fresh call goes first. A burst thus completes behind the current load. Once fresh calls
// have left no room for stale ones for 1.5 s, the loop reports a lasting overload, and the client
// refuses calls. Waiting calls follow a change of leader, also for a partition whose permit they hold.
//
// Short deadlines and moving leaders prevent that report. The client therefore also measures for how
// long its calls have arrived at over twice the rate of a loop's grants, and refuses calls by that
// duration. A stall adds at most 100 ms to it. The measurement follows a change of leader, and ends
// once a loop grants a whole request for 64 or more permits.
//
// A stall is a failover, a change in a voter's health, or a proposal that took 250 ms. It does not
// count as overload, and a backlog that begins within a second of a pause has its own rules:
//
//   - After a switch or a stall, stale calls for at most 1 s of work go first in three of four
//     turns, so the order stays close to that of arrival.
//   - After a stall, the overload is lasting only after 15 s at 1.25 times the capacity or more, and
//     later in proportion to a smaller excess.
//
// Started transactions can still exceed a node, which then stops reading its clients. While a
// connection has such an input lag, its transactions do not expire as idle, and only a conflict or
// a client forces the outcome of a transaction whose commit may be unread.
package admission
