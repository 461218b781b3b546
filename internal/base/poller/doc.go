// Package poller drives an event loop in real time, together with the sockets that it reads.
//
// Each loop has an event queue (epoll or kqueue) with its sockets, its timer and its wake signal.
// Between two turns, the loop's goroutine resumes the [Reader] of each socket that has input. A
// reader is a coroutine, so framing, TLS and authorization are sequential code, and a request
// reaches its loop without the scheduler. A reader that must block first calls [Reader.LeaveLoop].
//
// # Threads
//
// Waking a thread costs more than handling a request. An idle loop or [Waiter] therefore waits for
// its queue in the runtime's network poller, and is woken through that queue, never through a
// channel. The thread that polls the network runs it, and nobody polls meanwhile, so a goroutine
// that it wakes runs next on the same thread. One thread thus serves all loops of a lightly loaded
// node. A loop with more work wakes another thread, until each busy loop has its own.
//
// See journal/io-path.md.
package poller
