// Package eventloop runs callbacks and timers one at a time, and divides its time among
// classes of work.
//
// A Loop has no goroutine or clock of its own. Package poller calls RunTurn in production and the
// simulator does in tests, so the code on a loop is the same in both.
//
// # Scheduling
//
// An earlier [Class] goes first, but each later one has a guaranteed share of a busy loop's time:
//
//	Class    Share     Work
//	Urgent   the rest  Messages of peers, completed log writes, outcomes and releases
//	Started  1/4       Statements and commits of transactions that may hold locks
//	New      1/16      First requests, reads and pins
//	Single   1/32      First requests that are their transaction's only one
//	Bulk     1/5       Spills, cleanup, handoff chunks, Raft snapshots, requests and pages of
//	                   16 KiB or more, and status queries that force an outcome
//
// A turn is one iteration of the loop. It ends after 512 callbacks or 10 ms, and up to 10 ms of
// timers. Its callbacks only queue their output, which the function given to [Loop.SetEndTurn]
// then writes.
//
// Bulk work also gets all idle time. It has turns of its own, of about 0.5 ms, so that it does
// not hold back other output. Applying a bulk entry cannot be postponed, but counts against the
// share ([Loop.ChargeBulk]).
//
// The handoffs of a starved node reduce the three shares to an eighth ([Loop.PreemptRequests]).
//
// Callbacks of different classes overtake each other, even if they come from one connection. A
// leader therefore remembers a rollback for as long as an earlier request is in the loop's
// queues, and for at least half a second.
package eventloop
