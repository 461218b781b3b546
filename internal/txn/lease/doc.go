// Package lease tells a node's leaders whether the client of a transaction is slow or gone.
//
// Each Go client is a session, and numbers its transactions. While one of them is older than 750 ms,
// it sends each replica's node of their partitions one api.RenewLease per 500 ms, which lists the numbers
// that it still drives. The connection's reader stores that in the node's Table, without an event loop, a
// memory reservation or a pause for the node's backlog. Package txnclient has the client's half.
//
// A transaction's silence is the time since its last request, or since the latest renewal if that names
// it. So a short transaction needs no renewal, and one that the client has forgotten needs no message.
// Followers hold the lease too, so it is valid after a failover or a split. A handoff also carries each
// transaction's silence, as a duration, for a target that the client does not know yet.
//
//	Silence           Open, with idle expiry              Prepared
//	api.LeaseTimeout  Aborted if a request waits for it   Its outcome is forced
//	api.IdleTimeout   Aborted
//
// A participant without a record refuses a forced commit only once its own node finds the transaction
// silent. A commit is therefore not lost to any queue, in the client, a socket or a node. Package resolver
// bounds that wait for a restricted certificate.
//
// The Table also holds the round trips of slow sessions, which the node's leaders measure.
//
// # Invariants
//
// A lease decides no outcome. A transaction whose record is proposed is never aborted for its silence;
// package resolver forces its outcome through the coordinator. A renewal creates no context.
//
// Silence is measured on the Table's clock, which stops while the node does not run. While the node does not
// read a session's connection, whose socket may hold a renewal, only a quarter of that session's silence counts.
//
// model/session_lease.pml checks these rules.
package lease
