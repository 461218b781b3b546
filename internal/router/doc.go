// Package router finds partitions and delivers requests to their leaders.
//
// A Router caches routes and is safe for concurrent use. A Batch drives calls
// on its caller's goroutine, and resends each until a leader answers, so every
// request must be idempotent. All blocking goes through a platform.Platform.
//
// A span is an immutable api.Descriptor with only the ID, the range generation
// and the range that the cache attributes to the partition. Cached spans never
// overlap. A deadline is a monotonic time of the platform, or 0 for none.
//
// # Routes and leaders
//
// Any node answers a lookup from its gossiped directory. Leaders are not gossiped, and a node
// knows only those of its own replicas. A client learns them from redirects, fetches a node's
// leader changes once that has redirected requests to two partitions, and asks every node
// in Preload. Once a leader has been silent for 100 ms, or 600 ms if it has reported a queue, the node of another replica pushes its
// leader changes to the client, and after 500 ms those of all others do. That takes one request per node,
// however many calls wait, and ends with their wait. In case a push is lost, a call that has waited for
// 800 ms also probes a follower, at most about once per partition and second.
//
// A connection loses no request, so an unanswered one is usually queued or waits for a lock. A client
// therefore repeats at most 8 of them per node and second, until a prompt answer to one shows a loss.
//
// # Outages
//
// An outage costs messages per partition, not per call. Once a client has found no leader of a
// partition for 2 s, it parks the calls to that partition. One task searches for the leader about
// every 100 ms, and then wakes the calls 4 ms apart.
//
// If a follower names a leader that has been silent for 800 ms, one task pings that node. Without an answer
// for a second plus four round trips, its link counts as cut if TCP is retransmitting. Transactions then wait before
// they send anything that involves its partitions, and the calls of those that hold locks on other nodes end.
//
// # Overload
//
// A transaction's first requests, a read outside a snapshot and all reads of batch work wait in package permits.
package router
