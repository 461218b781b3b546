// Package archiver writes a cluster's continuous archive, in the format of package archive.
//
// An archive reads a feed of the whole key space. A command only changes the api.ArchiveRecord in the metadata
// partition. The leader of that partition is the Coordinator, which creates the feed, divides the key space into
// shards, and keeps two tasks per shard running on the nodes:
//
//   - The log task reads the shard's changes, and uploads them every 2 seconds, up to a resolved timestamp.
//   - The base task copies the shard's partitions one after the other, each from a snapshot of its own.
//
// The Coordinator stores their progress, from which a task continues on another node after a failure.
//
// Invariant: stored progress never exceeds what the destination holds durably. A stale Coordinator, or a
// second run of a task, can therefore only write overlapping objects, or make the reported lag too high.
//
// The stored record can be rolled back, and the destination can lose objects, so the destination is the truth:
//
//   - Before a Coordinator starts any writer, the history check compares what the destination has above the stored
//     progress with the feed. Other commits, or a later generation, end the feed as a loss of changes does.
//   - A partition can also be rolled back alone, and then reports an api.Fork. All log tasks end, and continue once
//     another history check has compared all shards from the start of their forks, and has marked those as checked.
//     A base task copies a piece again if its partition has forked before the log has reached it.
//   - The object check repeatedly lists what the progress relies on. A lost object starts a new generation, and
//     no progress is stored while that check fails.
//   - Generations are deleted only after a listing of the base copy that replaces them.
//
// A new generation, with a new base copy, starts from the lowest progress of the previous one. If the feed has
// lost changes, through its limits or an unsafe recovery, the new generation gets a new feed. The period until
// its base copy is complete then cannot be restored, and counts as lag.
package archiver
