// Package replication sends a leader's log to the other replicas of its partition.
//
// Package consensus counts the acknowledgements and decides what is committed. This one decides
// what to send, with flow control per node, and repeats no entry in answer to a heartbeat.
// It performs no I/O and is not safe for concurrent use. The
// caller passes each answer to [Follower.HandleResponse], ends each turn with
// [Follower.SendAppends], and calls [Follower.Tick] until that reports false.
//
// # Credit
//
// All leaders of a loop share one window of bytes to each other node ([Windows]), and take
// credit from it before they read or send an entry. Appends get credit in this order:
//
//  1. Live appends, whose follower has been sent all committed entries. By default they have
//     8 MiB, divided among the loops. Catch-up pauses while a live append waits.
//  2. Catch-up that a quorum or a switch waits for, within the catch-up limit.
//  3. Other catch-up, within the same limit, one partition after another.
//
// The catch-up limit begins at 128 KiB per loop. It grows, up to the live limit, while
// acknowledgements take at most 10 ms longer than the fastest recent one, and shrinks otherwise.
// Catch-up credit returns only once the follower has also applied the preceding entries, so a
// slow link, disk or loop slows the sender. A voter with a full disk may report less than it has
// applied, and its credit then returns with the acknowledgement ([Follower.ReleaseAcknowledged]).
// So does that of a follower for which the quorum waits, since it applies its catch-up later
// ([Follower.PostponeApply]).
//
// A quorum does not wait for a node that catches up, so bulk entries could outrun it. The
// partitions of a loop in which it lags share a [BulkLimiter]: a burst of 2 MiB, and then 1 MiB/s
// plus half the rate of the catch-up.
//
// # Lost messages
//
// A follower that is unreachable is sent nothing. When it returns, or has left an append
// unanswered for a second, its credit is released and the leader probes it with an empty append,
// which travels behind everything sent before. Only a rejection makes the leader repeat an entry.
// The end of a term releases all its credit.
package replication
