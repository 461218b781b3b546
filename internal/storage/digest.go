package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

const (
	// meanSegmentRowCount is the precision with which a difference between replicas is located.
	meanSegmentRowCount = 1024
	// maxSegmentBytes bounds the size of a digest. Its last segment then takes all further rows.
	maxSegmentBytes, segmentOverheadBytes = 1 << 20, 16
	// digestRowOverheadBytes makes the steps over small rows as short as those over large ones.
	digestRowOverheadBytes = 64
	// rowKeyPrefixBytes is the length of prefixRow and a table.
	rowKeyPrefixBytes = 2
)

// The keys of api.ReplicaDigest.Hashes. Handoffs, change logs and inherited commits are read but not
// hashed, since their stored form depends on a replica's flushes, or on the build that applied an entry.
const (
	partState    = "state"
	partOutcomes = "outcomes"
	partPrepared = "prepared transactions"
	partIntents  = "intents"
	partUndo     = "undo records"
)

// Digester hashes a replica as of one entry, in steps. It may be used on any one goroutine at a time.
//
// Invariant: replicas that have applied the same entries have equal digests, whatever their flushes,
// restarts and Raft snapshots. A hash is a sum over records, so it does not depend on their order.
type Digester struct {
	view engine.Snapshot
	// spans are the keys that remain to be read.
	spans        []engine.Span
	purgedBefore int64
	digest       *api.ReplicaDigest
	segmentBytes int
	hash         xxhash.Digest
}

// NewDigester fixes a view of the replica. It must be called between entries, and the result be closed.
func (p *Partition) NewDigester() *Digester {
	p.store.Flush()
	state := p.State
	d := &Digester{
		view: p.store.engine.NewSnapshot(), spans: ListSpans(state.Partition), purgedBefore: state.PurgedBefore,
		digest: &api.ReplicaDigest{Index: state.AppliedIndex, Hashes: map[string]uint64{}, Segments: []*api.RowSegment{{}}},
	}
	d.digest.Hashes[partState] = d.hashRecord(state.Partition.Start, state.Partition.End, state.Clock, state.ExpiryTimestamp, state.PurgedBefore)
	for _, owner := range state.Owners {
		d.digest.Hashes[partIntents] += d.hashRecord(owner.Id, nil, owner.CommitTimestamp)
	}
	return d
}

// ReadStep reads about maxBytes, which blocks on the disk. The digest is nil until the last step.
func (d *Digester) ReadStep(maxBytes int) (byteCount int, digest *api.ReplicaDigest) {
	d.view.Narrow(d.spans)
	for len(d.spans) > 0 && byteCount < maxBytes {
		var nextKey []byte
		err := d.view.VisitSpan(d.spans[0], func(key, value []byte) bool {
			if byteCount >= maxBytes {
				nextKey = bytes.Clone(key)
				return false
			}
			d.addRecord(key, value)
			d.digest.ByteCount += uint64(len(key) + len(value))
			byteCount += len(key) + len(value) + digestRowOverheadBytes
			return true
		})
		if err != nil {
			return byteCount, &api.ReplicaDigest{Index: d.digest.Index, IsComplete: true, ByteCount: d.digest.ByteCount, Damage: string(bytes.ToValidUTF8([]byte(err.Error()), nil))}
		}
		if d.spans[0].Start = nextKey; nextKey == nil {
			d.spans = d.spans[1:]
		}
	}
	if d.digest.IsComplete = len(d.spans) == 0; !d.digest.IsComplete {
		return byteCount, nil
	}
	return byteCount, d.digest
}

// Close releases the view.
func (d *Digester) Close() { d.view.Close() }

func (d *Digester) addRecord(key, value []byte) {
	hashes := d.digest.Hashes
	switch {
	case key[0] == prefixRow:
		d.addRow(key[rowKeyPrefixBytes:], value)
	case key[0] == prefixUndo:
		hashes[partUndo] += d.hashRecord(key, value)
	case key[0] != prefixPartition:
	case getKind(key) == kindPrepared:
		hashes[partPrepared] += d.hashRecord(key, value)
	case getKind(key) == kindIntent:
		hashes[partIntents] += d.hashRecord(key, value)
	case IsOutcomeKey(key):
		for id, outcome := range DecodeOutcomes(key, value) {
			// Which purged outcomes remain depends on the bounds of the replica's blocks.
			if getKind(key) == kindKeptOutcome || id.StartTime() >= d.purgedBefore {
				hashes[partOutcomes] += d.hashRecord(id[:], nil, int64(outcome.State), outcome.Timestamp)
			}
		}
	}
}

func (d *Digester) addRow(key, value []byte) {
	if d.segmentBytes < maxSegmentBytes && xxhash.Sum64(key)%meanSegmentRowCount == 0 {
		d.digest.Segments = append(d.digest.Segments, &api.RowSegment{Start: bytes.Clone(key)})
		d.segmentBytes += len(key) + segmentOverheadBytes
	}
	d.digest.Segments[len(d.digest.Segments)-1].Hash += d.hashRecord(key, value)
}

func (d *Digester) hashRecord(key, value []byte, numbers ...int64) uint64 {
	var buffer [8]byte
	d.hash.ResetWithSeed(uint64(len(key)))
	_, _ = d.hash.Write(key) // A hash's Write cannot fail.
	_, _ = d.hash.Write(value)
	for _, number := range numbers {
		_, _ = d.hash.Write(binary.BigEndian.AppendUint64(buffer[:0], uint64(number)))
	}
	return d.hash.Sum64()
}
