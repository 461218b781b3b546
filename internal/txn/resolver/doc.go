// Package resolver finds the outcome of a prepared transaction whose client has not delivered it.
//
// A transaction on several partitions is committed exactly when all its prepare records are durable.
// The client then tells each participant the outcome without waiting for an answer. If that message never
// arrives, the participant asks the coordinator, the partition that the transaction's ID names. In one round,
// the coordinator asks every participant. If the round forces the outcome, each either reports its prepare
// record or logs an abort record, which refuses any future one. A client's status query does the same, which
// is why its answer is final. A participant forces the outcome after 2 s, once the client's lease is lost, or at
// once for a conflict.
//
// If a prepared transaction on two partitions blocks others, the leader on which it does also asks the
// other partition for its prepare record, which saves the hop through the client.
//
// # Subscriptions
//
// A partition that answers as undecided remembers the sender, and sends it an api.RecordNotice with its next
// record of the transaction. Until then the sender repeats its round only every 2 s, for a lost notice or
// leader. A notice merely starts a round, so losing, repeating or forging one changes no outcome.
//
// # Invariants
//
// A prepared participant aborts only after it has read an abort from another partition's record, or a
// client has passed on that partition's receipt for it. Any other reported abort only makes it ask, since the
// coordinator may already have counted its vote.
//
// A participant applies its writes only if the committed outcome lists it. Outcomes stay with the parent of
// a split, so the child can prepare another copy of a finished commit. The list is the union of those in the
// prepare records, from the coordinator's on. It covers every write: a partition that has split refuses a
// request for its old range, and the repeated request lists the children. A partition does not split while
// it has a prepare record, so no write is covered twice.
//
// A transaction commits only if no two of its prepare records have conflicting
// digests. Otherwise it would apply parts of two different commits. Three parties can find it
// committed, and each checks that: the coordinator's resolution, a peer vote and the client.
//
// # Outages
//
// An outage costs messages per partition, not per transaction. A leader probes the partitions that have not
// answered about a prepared transaction, each once every 500 ms. With more than four participants, the
// coordinator probes those whose votes it awaits, and the others probe the coordinator and one that it reports
// as silent. After 2 s of silence from a partition, a leader tries to resolve only one of its transactions at
// a time, prepares no new ones that involve it, and refuses the reads that would wait for them. The answer to
// a probe resumes them.
//
// # Bounds on messages
//
// Of unanswered rounds, and of probes, a loop repeats 128 per 100 ms on time, and spaces further ones by up
// to 5 s. For a transaction with more than four participants, a round of the coordinator awaits 64 answers at
// a time, except in an outage. A loop starts at most 128 rounds per second for the other participants of
// such transactions, except those for which a request waits or an outcome is known.
package resolver
