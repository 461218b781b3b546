// Package service is what the mechanisms of a partition's leader are built on. Each mechanism
// is a package under internal/txn that owns its state, and that txn.Manager registers.
//
//   - An Environment is shared by the leaders of one event loop: settings, memory and background reads.
//   - A Leadership is one period of leadership: the applied state, and the only way to the log.
//   - Proposer, PartitionCaller and ClusterView are the parts of the replica below.
//   - A Service gets the ticks, the seal and the end of its Leadership.
//
// A service never sees a lock or a transaction of package txn. It declares a small interface for
// what it needs of them. Nothing here is safe for concurrent use, and nothing performs I/O on the loop.
//
// # Background reads
//
// A scan or a read of a snapshot may wait for the disk, or skip any number of deleted rows. It
// therefore runs outside the loop, on a fixed view of the engine, four at a time per loop, and
// connections take turns. A result
// of api.LargeMessageBytes or more returns to the loop as bulk work, and counts against its client's memory.
package service
