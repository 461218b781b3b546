// Package syncmarker records how far a sequence of files has been synced.
//
// An append-only file cannot show that its end is lost or damaged, because a torn write looks
// the same. A marker is a lower bound that is stored elsewhere, in the name of an empty file.
// An outdated or missing marker is valid, so a full disk does not fail Advance.
//
// A node has two markers. Each is in the other's directory, so that neither the log nor the
// engine can be replaced by an older copy alone:
//
//   - state/wal-*.synced is the end of the write-ahead log.
//   - wal/manifest-*.synced is the end of the engine's manifest, and advances after each of its syncs.
package syncmarker
