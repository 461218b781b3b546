// Package txnclient holds the parts of the Go client whose state outlives a call. Package client
// drives transactions with them, and converts their errors to its public types.
//
// All blocking and all tasks go through Cluster.Platform. A Renewer, a Releaser and an
// UnansweredStatements are safe for concurrent use.
//
// # Renewals
//
// A context expires after api.IdleTimeout without a request. Every 2 s, a Renewer sends each
// partition one KeepAlive, for the open transactions that have used it for a second or more. It
// then locates the leader, which reveals switches and the children of splits.
//
// # Releases
//
// A rollback is a one-way message. A Releaser then repeats a Release until it is acknowledged, with
// one request per partition every 250 ms. If a first statement may still be in transit, it also
// asks the leader to log an abort record. A second Releaser repeats the Unpins of closed snapshots.
//
// # Snapshots
//
// Pins opens a snapshot at the highest clock of its partitions, and advances the other clocks to
// it. If that takes 500 ms, it relays the requests of the cut between partitions that cannot reach
// each other. It can renew the pins in the background.
//
// # Tokens
//
// A detached transaction or snapshot has its state in a token, so that any gateway can continue
// it. The checksum detects damage, and does not authenticate. UnansweredStatements detects a caller
// that continues without a statement whose result it has not received.
package txnclient
