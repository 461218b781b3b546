// Package permits is the client's side of admission. It queues the calls for which a node's event
// loop has no room, before they hold any lock. Package partition/admission is the node's side.
//
// A client has one Table, which is safe for concurrent use. A transaction's first requests, or a
// read outside a snapshot, collect a permit of each loop that they address in a Set, and send
// nothing until they have all. Later statements, commits and resent requests need none.
//
// While a loop has room, the client assumes as many permits as the last response reported, or 64
// before any response. Otherwise it queues new calls, and one task per loop sends AcquirePermits.
// Each response that renews its request's permit starts the next waiting call, unless it took over
// 300 ms. One that reports room starts two, or four after 150 ms. So neither the number of clients
// nor their distance limits the rate.
//
// While a loop reports a queue of first requests, up to two calls wait for 400 ms for the renewal of a
// permit that is in that queue, before the client asks for one.
//
// A transaction waits in at most one long queue of clients. For its other loops it borrows a permit,
// unless they have just reported that they have no room for that.
//
// # The queue
//
// The queue is first in, first out. A call that has waited for 500 ms becomes stale, and then gets
// only a loop's spare capacity, and one follows each response that reports room after over 250 ms.
// Once a fresh call has been left unserved, the newest fresh call goes first. A burst thus completes behind the
// current load. While a loop reports a lasting overload, the client refuses the calls that have waited
// for 250 ms, and new ones beyond a short queue, which has one call if many clients wait. Waiting calls
// follow a change of leader, also for a partition whose permit they hold.
//
// # Excess
//
// Short deadlines and moving leaders prevent the report of a lasting overload. The client therefore
// also measures for how long its calls have arrived at over twice the rate of a loop's grants, and
// refuses calls by that duration. A stall adds at most 100 ms to it. The measurement follows a
// change of leader, and ends once a loop grants a whole request for 64 or more permits.
//
// # Batch work
//
// Batch work has a queue of its own, always asks for its permits, and is refused only for its deadline.
package permits
