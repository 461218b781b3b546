// Package handoff moves the leadership of a partition together with its open transactions.
//
// Each loop has one Scheduler, and each leader one Switcher for its term. Nothing here performs
// I/O or is safe for concurrent use. Package txn encodes the state of an open transaction, its
// context, and builds transactions from it. The measurements are in journal/handoff.md.
//
// # Phases
//
//  1. Catch up. The leader serves, and waits for a fresh answer from the target that covers the log.
//  2. Copy. It serves, and logs the open contexts in chunks of 256 KiB, which the target builds as
//     they apply. A handoff of one chunk skips this phase, while those of the node total at most 1 MiB.
//  3. Drain. It serves started transactions, and parks new ones for up to Config.DrainWindow if
//     any open one is that recent.
//  4. Seal. It stops serving, logs the contexts that changed since their copy, and asks the target
//     to campaign. With five voters, it first waits until a third one has the seal.
//  5. Take over. It redirects parked and waiting requests once the target is elected.
//
// The target serves after applying the first entry of its term. If the old leader wins instead, it
// reuses its sealed contexts. The third voter builds a handoff of over 4 MiB too, as bulk work and
// within half of its memory for transactions. Any winner first imports what it lacks.
//
// The seal also lists the read-only commits of the last 5 s, up to 16,384, since they have no
// record from which to answer a resent one.
//
// # Invariants
//
//   - A transaction is in the handoff or has a record before it in the log, never both.
//   - A handoff is valid only if sealed, and the first entry of any later term consumes it.
//     Otherwise a later failover could revive a context whose locks were given away.
//   - A later leader uses a [Consumed] handoff only if the leader of each term since the seal has
//     reported that it stepped down without serving. It awaits those reports from healthy voters.
//   - A leader that has proposed the seal never serves in that term again. If the target fails,
//     the leader forces an election once no quorum lacks the seal, and the winner consumes the handoff.
//
// # The copy
//
// A handoff of up to 4 MiB goes to the target only, which halves what a drained node sends. The
// third voter gets it from the new leader, or from the old one if the old one's disk stalls or the
// target stops acknowledging.
//
// A loop stores up to 8 MiB of chunks in the engine, if a flush precedes the takeover. A handoff beyond that
// stays in memory. A replica that restarts meanwhile has none, and loses the contexts if it wins the election.
//
// The copy is bulk work, but precedes the requests on a node that gives up its leaders while they
// queue for over 20 ms. If that node also lacks CPU time, or stays overloaded for 700 ms, the copies preempt the requests: those get
// 4% of the loop and its idle time, new transactions are parked for the first second, each handoff is sealed right
// behind its last chunk, and the peers withhold the appends that no quorum needs. The partitions with the most requests per copied byte start first.
// Up to four partitions of a node copy at once, and the oldest goes first.
// Contexts that begin or change meanwhile get up to half of the copy. They count in three classes:
// those above 4 KiB, other new ones, and other old ones. A statement waits while 512 KiB of its
// class await their export, which bounds the seal. The drain of a node gives each partition to the
// voter that leads the fewest.
//
// An open transaction is a few objects, however many keys it has, which keeps the garbage
// collector's work small. Up to 8 KiB of its writes stay in their handoff encoding, so the old
// leader copies them and the target uses them without decoding. A key lock that no other
// transaction has requested is thin: a record in its owner's buffer, found through a hash table.
// The first such request makes it an entry of the ordered lock table, and a request for a range
// does so for all of the partition's thin locks, of which there are at most 16,384, or 65,536 with many owners.
//
// # New terms and splits
//
// A leader that hands off to its own next term uses the same queue and copy, unless its quorum
// needs that term. It delays the term while the entry that consumes a handoff is pending. A split
// also copies its handoff, from which the leader's node builds the transactions of both halves. A
// switch or a new term cancels a split that is not proposed yet.
package handoff
