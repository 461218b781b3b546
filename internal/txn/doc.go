// Package txn runs transactions on the leader of one partition.
//
// A Manager exists for one period of leadership, performs no I/O, and must be used on one event loop.
// It starts from the applied state of all earlier terms and knows its own proposals, so it decides
// every request before logging it, and applying an entry checks nothing.
//
// Only this package touches locks and transactions. Every other mechanism of a leader is a package
// below it that owns its state: resolver, records, snapshot, cut, restore, retention and cleanup. They
// are built on package service, are wired in services.go, and see the transactions only through
// transactionView. Package protocol/requests says which of them executes a request.
//
// # Transactions
//
// The leader keeps each open transaction in memory: its locks, buffered writes, deadline, the sequence
// number of its last request, and an epoch. The protocol calls this the transaction's context on the
// partition. The client repeats the epoch in every request, so a lost context is never mistaken for an
// empty one. A repeated statement reads again, which returns the same rows because its locks are still
// held, and skips the writes that requestEffects records. So does a request that has had to wait.
// isValidTransition lists the states.
//
// A rollback is a one-way message. The client then repeats a Release until it is acknowledged. A leader
// acknowledges only after a quorum has confirmed its term, so no later leader has the context. If a first
// statement may still be in transit, the leader also logs an abort record. Requests of different
// scheduling classes overtake each other, so a leader remembers a rollback for as long as an earlier
// request is in the loop's queues, and for at least half a second. A gateway or a status query does not
// always know all participants. If a transaction has been idle for 1 s and blocks another, the leader
// therefore asks its coordinator whether it has ended. For a gateway's transaction it does so after 100 ms.
//
// A transaction that the leader aborts keeps its cause until the client has been told, or until its
// timeout, since the client would rebuild a missing one. A failover loses it, so a transaction with a lease
// expires by an abort record. Of the unlogged aborts whose clients have been silent for 10 s,
// a partition keeps the latest 2,048, and none once its loop has used half of its
// memory. Package lease decides when a client is silent.
//
// # Conflicts
//
// Isolation is strict two-phase locking; see package lock. An older waiter aborts a younger holder after
// 25 ms, which breaks deadlocks across partitions too. While such wounds repeat on a partition, it skips
// the delay. Once a prepared transaction's commit is certain, the next writer of its keys proceeds without
// waiting for the outcome to be applied. After two readers of a key have deadlocked on their upgrades,
// its readers get exclusive locks, until one of them does not write it.
//
// For a busy key, the leader estimates each wait from the interval between grants. It schedules the
// clients' reruns 1⅛ intervals apart, so the excess waits in the clients without locks or messages. An
// arriving burst lengthens the intervals, so such transactions first stay in the queue for up to a
// sixteenth of their deadline, and at most a second. Unusually long intervals give no distant times.
//
// The transactions of a client with a long round trip yield to the waiters of much faster ones, whatever
// their ages. See slow_client.go.
//
// Adds to one key run concurrently; see package escrow. A reservation lasts from the proposal of the commit
// or prepare record until the commit is applied or the abort is certain. A commit that is executed in steps
// reserves each Add earlier, and starts again on the next leader. A handoff or split therefore carries
// none, and a new leader rebuilds them from the prepare records, which hold the delta and its bounds. A
// commit on one partition that meets no pending Add logs its result instead, which spares the followers a
// read. An undecided Add queues for the exclusive lock, which gives it the order, deadline and deadlock
// handling of any waiter. It is woken as soon as it is decided. When a queue resumes, Adds with a bound
// run before those without.
//
// A read outside a transaction needs an instant at which no committed, unapplied transaction writes its
// keys. It usually waits until none is prepared. If slow ones keep overlapping, it keeps the applied rows,
// and returns them once a later status query has found each holder undecided.
//
// # Commit
//
//	Transaction              Log entries                       The client waits for
//	Reads on one partition   None                              One confirmation of leadership
//	Writes on one partition  One                               One replication round
//	Several partitions       A prepare and an outcome on each  One replication round, in parallel
//
// A transaction on several partitions is committed exactly when all its prepare records are durable.
// Package resolver finds the outcome if the client does not deliver it. On a moderately loaded loop, the
// entry for a committed outcome waits up to 100 ms for the next batch of any leader on that loop, and
// shares its syncs and packets. It is sent at once if a request waits for the transaction.
//
// Invariant: a transaction with a record is answered from it, before any refusal. A client takes the
// refusal of its only copy as final, and a leader that is elected again dispatches the calls of its
// previous term a second time. A refusal leaves no record that would stop a replayed copy, so the
// connection admits each request ID of a commit or first statement only once.
//
// A query that forces the outcome makes a participant without a record log an abort record. Unless that
// is for a conflict or a client, the participant answers undecided instead while the commit is pending:
//
//   - Its session renews it on this node, so it may be in any queue, or be resent after a handoff.
//   - It is executing, or waits for a step or its rows, until 2 s after its request's timeout.
//   - It is executed in steps and waits for a lock, until it has not advanced for 2 s.
//
// A gateway's caller may resend the wrong request. The records and outcomes of its commit therefore hold
// a digest of all operations, and prepare records with different digests abort the transaction. Its
// coordinator also logs a marker before the first statement, so the token of Begin cannot start the
// transaction again once the context is gone, unless the caller has opted out. A token names the last
// statement that each partition has answered, and a partition that has received a later one aborts.
//
// # Bounds on work
//
// A transaction that buffers more than Settings.SpillBytes, 256 KiB by default, on a partition spills its
// writes through the log, in entries of a quarter of that size. They become intents, which act as their own
// locks. The commit changes one record, and package cleanup later moves the intents to the rows.
//
// A committed entry cannot be refused, so the leader bounds its cost before it proposes it. Work is
// divided into steps of Settings.StepBytes, whose default of 4 MiB equals about 20 ms.
//
//   - A commit that would read more than a step, for undo records or to resolve intents, proposes its puts
//     and deletes as a spill directly before its record. A prepare is measured as if a snapshot were open.
//   - Of a commit with more than 1,024 operations, the leader combines, locks or evaluates that many per
//     turn. A loop's oldest such commit gets its turns and row loads first. Its entry is applied in one.
//   - The leaders of a loop log the outcomes of large commits one after another, 10 µs per write apart.
//   - Background jobs load the rows of more than four Adds, beyond a step, before the commit takes its locks.
//   - Conditions, and lock tests against intents, get one step per turn. A scan or a batched read ends its
//     page after a step.
//   - The requests that one release wakes run until the turn is over, and the others in later turns.
//   - A request that waits for a range caches up to 64 holders. With more, the repeated tests of all such
//     requests share a tenth of the loop.
//   - The loop counts each transaction's locks and writes, and each request until its response, against
//     Settings.BufferBytes.
//
// # Handoff
//
// In a planned switch or a split, the exporter writes the open transactions into log entries while the
// Manager keeps serving, and the successor's importer builds them as those are applied. A transaction that
// begins or changes meanwhile is exported again, and those get up to half of the copy. They count in three
// classes: those above 4 KiB, other new ones, and other old ones. A statement waits while 512 KiB of its
// class await their export, which bounds what Freeze has left to seal.
//
// Invariant: a transaction is in the sealed handoff or has a record before it in the log, never both.
//
// The seal also lists the read-only commits of the last 5 s, up to 16,384, since they have no record from
// which to answer a resent one. If the old leader wins the election, it reuses its sealed transactions.
// Any new leader restores the prepared ones from the log. After a failover, the client of an open one
// replays its statements, and aborts if any result differs.
package txn
