// Package archive is the stored format of a continuous archive, and finds what it can restore.
//
//	archive.json                        the format version, the cluster's identity, and a hash of the public key
//	probes/NODE                         an empty object, with which a node has tested its permission
//	G/generation                        an api.ArchiveGeneration
//	G/base/S/TIMESTAMP-RANDOM           a piece: the rows of one key range at one timestamp, as puts
//	G/manifests/S-TIMESTAMP-RANDOM      an api.BaseCopy, written after its pieces, with their highest timestamp
//	G/references/MANIFEST/PIECE         an empty object, written before that manifest, for each piece that it names
//	G/log/S/AFTER-UNTIL                 the change records of a shard in (AFTER, UNTIL]
//	G/digests/S/UNTIL-AFTER-DIGEST      an empty object, written before that log object, with the hash of its commits
//	G/ends/TIMESTAMP                    the archive was stopped, and was complete up to that timestamp
//
// G is a generation, and S one of the shards into which it divides the key space. Each generation plans its
// shards anew. Its log starts where that of the previous one was known to be complete, if both read one feed.
//
// Invariant: the name of an object determines its meaning, whoever wrote it and when. Two nodes may therefore
// write one shard at once. Its log objects then overlap, and a reader takes each timestamp from one of them.
// That requires one history per feed, which package archiver checks with the digests. A restore ignores them, and
// nodes of format version 4 write none.
//
// The rows at a timestamp T are those of a piece, after the changes above the piece's timestamp and up to T.
// A base copy therefore needs no common snapshot, and can be restored from its highest timestamp on.
//
// An object is a zstd stream with a checksum, optionally encrypted with age. It holds blocks, each after its
// length as a varint, then a 0, and then the object's name, which detects a truncated or misplaced object.
package archive
