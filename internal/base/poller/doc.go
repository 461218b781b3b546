// Package poller drives event loops in real time, together with the sockets that feed them.
//
// A [Poller] has one event queue (epoll or kqueue) with the sockets, a timer and a wake signal, and
// one list of ready tasks. A task is a loop's turn, or the [Reader] of a socket that has input. A
// reader is a coroutine, so framing, TLS and authorization are sequential code, and a request
// reaches its loop without the scheduler. A reader that must block first calls [Reader.LeaveLoop].
//
// # Threads
//
// Waking a thread costs more than handling a request. One worker goroutine therefore runs all tasks of
// a lightly loaded node, whatever the number of loops. A worker with a long turn ahead, or one that
// has been busy for 0.4 ms, wakes another, up to one per loop. Any worker takes any task.
//
// An idle worker or [Waiter] waits for an event queue in the runtime's network poller, and is woken
// through that queue, never through a channel. The thread that polls the network runs it, and nobody
// polls meanwhile, so a goroutine that it wakes runs next on the same thread. Two that become ready
// at once still wake a second thread, which the log's writer avoids with [Waiter.JoinPoller].
//
// See journal/io-path.md.
package poller
