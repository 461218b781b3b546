// Package permits is the client's side of admission. It queues the calls for which a node's event
// loop has no room, before they hold any lock. Package partition/admission is the node's side.
//
// A client has one Table, which is safe for concurrent use. A transaction's first requests, or a
// read outside a snapshot, collect a permit of each loop that they address in a Set, and send
// nothing until they have all. Later statements, commits and resent requests need none.
//
// While a loop has room, the client assumes as many permits as the last response reported, or 64
// before any response. Otherwise it queues new calls, and one task per queue sends AcquirePermits.
//
// # The queue
//
// The queue is first in, first out. A call that has waited for 500 ms becomes stale, and then gets
// only a loop's spare capacity. Once a fresh call has been left unserved, the newest fresh call goes
// first. A burst thus completes behind the current load. While a loop reports a lasting overload,
// the client refuses the stale calls, and new ones beyond a short queue. Waiting calls follow a
// change of leader, also for a partition whose permit they hold.
//
// # Excess
//
// Short deadlines and moving leaders prevent the report of a lasting overload. The client therefore
// also measures for how long its calls have arrived at over twice the rate of a loop's grants, and
// refuses calls by that duration. A stall adds at most 100 ms to it. The measurement follows a
// change of leader, and ends once a loop grants a whole request for 64 or more permits.
//
// # Distant clients
//
// Grants are a few windows per round trip, which can be less than a distant client needs. Each
// response that reports room therefore lets one waiting call assume a permit, if the shortest round
// trip of an AcquirePermits is 10 ms or more, and the latest was at most a quarter longer. The
// shortest is that of the last 1 to 2 s with such requests.
package permits
