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
// nodes share. If a delay of over 100 ms changes with the number of exchanges, it is a queue, and they are limited
// to the number that would have one of 50 ms. Otherwise the path has become longer, and the base round trip with
// it. A delay that remains at the lowest limit is the path's own variation, and is tolerated while it recurs.
// A delay of up to 1 s that does not fall with the number also restores the limit, and may then grow by up to 300 ms.
// Shorter delays raise the limit, and remove it once no call waits.
//
// # The queue
//
// The queue is first in, first out, until its oldest call is stale. The newest then goes first. A call is
// refused if it would start too close to its deadline, or at once in a lasting excess, so a burst completes.
//
// See journal/client-congestion.md.
package congestion
