// Package txnclient holds the parts of the Go client whose state outlives a call. Package client
// drives transactions with them, and converts their errors to its public types.
//
// All blocking and all tasks go through Cluster.Platform. A Session, a Releaser and an
// UnansweredStatements are safe for concurrent use.
//
// # Renewals
//
// While a transaction is older than 750 ms, a Session renews its lease every 500 ms on each node with a
// replica of its partitions; see package lease. A node answers only with routes that have changed, which
// reveals splits and moves. A renewal uses a connection of its own if the client has many open
// transactions or a large request in transit. With thousands of runnable
// goroutines, the Session's task can be seconds late, so the next request sends an overdue renewal.
//
// # Releases
//
// A rollback is a one-way message. A Releaser then repeats a Release until it is acknowledged, with
// one request per partition every 250 ms. Where the lease ends the transaction anyway, the repetitions
// to one leader back off to 8 s. If a first statement may still be in transit, it also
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
