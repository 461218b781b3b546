package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"path"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

const digestBytes = 16

// Digester identifies a history by the timestamps, IDs and keys of its commits. A partition can lose its part of a
// commit alone. The order of the keys, and the division of ranges, depend on the partitions from which they were
// read, and do not change the digest.
type Digester struct {
	hash          hash.Hash
	lastTimestamp int64
	lastID        api.TransactionID
	// keySum adds the hash of each key, and subtracts that of the end of each range.
	keySum uint64
}

// NewDigester returns the Digester of an empty history.
func NewDigester() *Digester { return &Digester{hash: sha256.New()} }

// AddCommit takes the commits, or their parts, in the order of the feed.
func (d *Digester) AddCommit(timestamp int64, id api.TransactionID, list []changes.Change) {
	if timestamp != d.lastTimestamp || id != d.lastID {
		d.hash.Write(append(binary.BigEndian.AppendUint64(d.encodeKeySum(), uint64(timestamp)), id[:]...))
		d.lastTimestamp, d.lastID = timestamp, id
	}
	for index := range list {
		change := &list[index]
		if d.keySum += xxhash.Sum64(change.Key); change.Kind == changes.KindDeleteRange && len(change.End) > 0 {
			d.keySum -= xxhash.Sum64(change.End)
		}
	}
}

func (d *Digester) encodeKeySum() []byte { return binary.BigEndian.AppendUint64(nil, d.keySum) }

// GetDigest returns hexadecimal digits.
func (d *Digester) GetDigest() string {
	digest := sha256.Sum256(d.hash.Sum(d.encodeKeySum()))
	return fmt.Sprintf("%x", digest[:digestBytes])
}

// SpanDigest is the digest of a shard's commits in (After, Until].
type SpanDigest struct {
	After, Until int64
	Digest       string
}

func getDigestDirectory(generationID int64, shard uint32) string {
	return path.Join(formatNumber(generationID), digestDirectory, fmt.Sprint(shard))
}

// WriteDigest must precede the log object of span.
func (a *Archive) WriteDigest(ctx context.Context, span *api.LogSpan, digest string) error {
	name := fmt.Sprintf("%s-%s-%s", formatNumber(span.Until), formatNumber(span.After), digest)
	return a.writeMessage(ctx, path.Join(getDigestDirectory(span.GenerationId, span.Shard), name), &api.BaseCopy{})
}

// ListDigests returns those of a shard that end above timestamp, the earliest end first.
func (a *Archive) ListDigests(ctx context.Context, generationID int64, shard uint32, timestamp int64) (digests []SpanDigest, err error) {
	names, err := a.store.List(ctx, getDigestDirectory(generationID, shard), formatNumber(timestamp+1))
	for _, name := range names {
		if numbers, ok := parseNumbers(name, 2); ok && numbers[0] > timestamp {
			digests = append(digests, SpanDigest{After: numbers[1], Until: numbers[0], Digest: name[strings.LastIndex(name, "-")+1:]})
		}
	}
	return digests, err
}
