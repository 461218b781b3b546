package node

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// maxScanBytes is the size up to which a partition's rows are read to split it. The
	// engine's estimates count replaced and deleted rows too.
	maxScanBytes = 128 << 20
	// sampleCount is about how many keys a scan keeps.
	sampleCount = 1024
)

func (n *Node) handleFindSplitKey(partitionID uint64) *api.Response {
	partition := n.directory.GetRoute(partitionID).GetPartition()
	if partitionID == api.MetadataPartitionID || !partition.HasReplica(n.id) {
		return newRefusal("node %d has no replica of a user partition %d", n.id, partitionID)
	}
	key := findSplitKey(n.Engine, partition)
	if key == nil {
		return newRefusal("partition %d is far smaller than its estimate, or no key divides its rows", partitionID)
	}
	return &api.Response{SplitKey: key}
}

// rowSample is an engine key, and the size of the rows up to and including it.
type rowSample struct {
	key       []byte
	byteCount uint64
}

// sampleRows returns a sample after every stepBytes of the partition's rows, and
// their total size. It stops once that exceeds maxScanBytes.
func sampleRows(source engine.Engine, partition *api.Descriptor, stepBytes uint64) (samples []rowSample, totalBytes uint64) {
	iterator := source.NewIterator(getRowSpan(partition.Start, partition.End))
	defer iterator.Close()
	for nextBytes := stepBytes; totalBytes <= maxScanBytes && iterator.Next(); {
		if totalBytes += uint64(len(iterator.Key()) + len(iterator.Value())); totalBytes >= nextBytes {
			samples, nextBytes = append(samples, rowSample{bytes.Clone(iterator.Key()), totalBytes}), totalBytes+stepBytes
		}
	}
	return samples, totalBytes
}

func getRowSpan(start, end []byte) engine.Span {
	return storage.ListRowSpans(&api.Descriptor{Start: start, End: end})[0]
}

// measureRows returns the size of the partition's rows, and a function that returns
// the size of those before a key inside it.
func measureRows(source engine.Engine, partition *api.Descriptor, estimatedBytes uint64) (totalBytes uint64, getBytesBefore func(key []byte) uint64) {
	if samples, scannedBytes := sampleRows(source, partition, min(estimatedBytes, maxScanBytes)/sampleCount); scannedBytes <= maxScanBytes {
		return scannedBytes, func(key []byte) uint64 {
			count, _ := slices.BinarySearchFunc(samples, getRowSpan(key, nil).Start, func(s rowSample, key []byte) int { return bytes.Compare(s.key, key) })
			if count == 0 {
				return 0
			}
			return samples[count-1].byteCount
		}
	}
	return estimatedBytes, func(key []byte) uint64 { return estimateRowSize(source, partition.Start, key) }
}

// findSplitKey returns the shortest key that has a third to a half of the
// partition's bytes before it, or the nearest that the sizes allow, or nil. It extends the key by one byte at a time,
// with a binary search over sizes. A short key tends to keep rows with a common
// prefix together.
func findSplitKey(source engine.Engine, partition *api.Descriptor) (key []byte) {
	estimatedBytes := estimateRowSize(source, partition.Start, partition.End)
	totalBytes, getBytesBefore := measureRows(source, partition, estimatedBytes)
	// The estimate that caused the request counts a neighbour's rows, or deleted ones.
	// Each half could be estimated as large again.
	if totalBytes < estimatedBytes/2 {
		return nil
	}
	estimateBytesBefore := func(key []byte) uint64 {
		switch {
		case bytes.Compare(key, partition.Start) <= 0:
			return 0
		case !partition.ContainsKey(key):
			return totalBytes
		}
		return getBytesBefore(key)
	}
	isFarEnough := func(key []byte) bool { return estimateBytesBefore(key) > totalBytes/3 }
	for len(key) < api.MaxKeyBytes {
		key = append(key, 0)
		last := &key[len(key)-1]
		*last = byte(sort.Search(math.MaxUint8, func(value int) bool {
			*last = byte(value + 1)
			return estimateBytesBefore(key) > totalBytes/2
		}))
		next := findFirstKey(source, slices.MaxFunc([][]byte{key, partition.Start}, bytes.Compare), partition.End)
		if isFarEnough(key) || !bytes.HasPrefix(next, key) {
			// Without rows that extend key, the estimates are too coarse for a better one.
			if next == nil || findFirstKey(source, partition.Start, key) == nil {
				return nil
			}
			return key
		}
		// Skip the prefix that the rows around the middle share with next.
		key = next[:len(key)+sort.Search(len(next)-len(key), func(extension int) bool {
			prefix := next[:len(key)+extension+1]
			return isFarEnough(prefix) || estimateBytesBefore(append(slices.Clip(prefix), bytes.Repeat([]byte{math.MaxUint8}, 8)...)) <= totalBytes/2
		})]
	}
	return nil
}

// findFirstKey returns the key of the first row in [start, end), or nil.
func findFirstKey(source engine.Engine, start, end []byte) []byte {
	iterator := source.NewIterator(getRowSpan(start, end))
	defer iterator.Close()
	if !iterator.Next() {
		return nil
	}
	return bytes.Clone(iterator.Key()[len(getRowSpan(nil, nil).Start):])
}
