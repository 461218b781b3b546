// Package congestion keeps a client from starting more transactions than its own link and processors
// can carry. No node can see that queue, and each transaction in it holds locks for its whole round trip.
//
// A client has one Window, which is safe for concurrent use. It counts the exchanges in progress: the
// statements and commits whose responses are due. Only a transaction's first exchange ever waits, before it
// asks for permits, so it holds no lock. The Window has no limit and sends nothing until it finds a queue.
//
// # Measurement
//
// The base round trip is the shortest that the client has seen. Once most responses take 50 ms longer,
// a task probes the node that had it, with a request that waits for no loop and no lock. If that node is slow,
// the task also probes the replicas of a partition in use. The first answer counts, so a delay is one that all
// nodes share. A delay of over 100 ms halves the exchanges. If it falls with them, it is the client's own queue.
// Otherwise the reduction is undone, and a round trip of at least 1 s is tolerated while the delay recurs and no
// call waits. Shorter delays raise the limit, and remove it once no call waits.
//
// Neither the base nor a tolerated delay is permanent. After 5 s with only slow responses and no probe, the shortest of
// them is the base. From 10 s after a delay was tolerated, the halving is repeated if over a fifth of the exchanges time out.
//
// # The queue
//
// The queue is first in, first out, until its oldest call is stale. The newest then goes first. A call is
// refused if it would start too close to its deadline, or at once in a lasting excess, so a burst completes.
//
// See journal/client-congestion.md.
package congestion
