// Package engine is the ordered key-value store under a node's replicas: Pebble
// in production, and an in-memory tree in the simulator.
//
// Writes are atomic and ordered but not durable until Flush: after a crash the
// engine holds a prefix of the committed batches. Pebble has no log of its own, since each batch
// has its partitions' applied indexes, from which a start replays the node's write-ahead log.
//
// All methods of an Engine are safe for concurrent use. Reads and writes return no errors, because
// a replica cannot continue after one; they call the engine's fatal handler instead.
//
// # Start
//
// OpenPebble changes no file until it has checked the manifest and the sizes of the files that it
// lists, and PebbleOptions.CheckContent has passed. An invalid last record of the manifest is a
// torn write unless PebbleOptions.ManifestMarker covers it. The last valid record is written
// again, since a failed sync leaves it only in the page cache.
//
// # Writes
//
// Each batch is appended to a memtable of this package, which has a hash table for point reads and
// sorted runs for scans. A full memtable of up to 512 MiB is written as tables, which Pebble
// ingests atomically. Level 0 is compacted once it is ten tables deep. On fewer than eight cores,
// flushes, compactions and merges of runs pause regularly, and less as they fall behind. A background job compacts the
// ranges in which most rows are deleted.
//
// # Point reads
//
// A read consults the memtables, then a cache of recently read values, and then Pebble's table files
// directly. The tables' filters and indexes stay in memory, so a row costs one file read and an
// absent key none. Pebble's block cache is small, and serves only scans and large values.
package engine
