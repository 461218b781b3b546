package node

import (
	"bytes"
	"math"
	"sort"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// maxSplitKeyBytes bounds the search for a split key, which takes 9 estimates per byte.
	maxSplitKeyBytes = 256
	// A replica's size is estimated at most once per minSizeAge. While it applies
	// nothing, the age doubles up to maxSizeAge: only flushes and compactions change it.
	minSizeAge = 2 * time.Second
	maxSizeAge = 5 * time.Minute
)

// sizeEstimate is the cached size of a replica.
type sizeEstimate struct {
	sizeBytes, rowBytes uint64
	// The estimate was made at time, for rangeGeneration and appliedIndex.
	rangeGeneration, appliedIndex uint64
	time, maxAge                  time.Duration
}

// fillSizes sets the sizes of replicas, and then calls done on the control loop.
func (n *Node) fillSizes(replicas []*api.ReplicaStatus, done func()) {
	var stale []*api.ReplicaStatus
	for _, replica := range replicas {
		cached := n.sizes[replica.Route.Partition.Id]
		replica.SizeBytes, replica.RowBytes = cached.sizeBytes, cached.rowBytes
		age := n.loop.Now() - cached.time
		if cached.rangeGeneration != replica.Route.Partition.RangeGeneration || age >= cached.maxAge || age >= minSizeAge && cached.appliedIndex != replica.AppliedIndex {
			stale = append(stale, replica)
		}
	}
	if len(stale) == 0 {
		done()
		return
	}
	n.Runtime.Go(func() {
		for _, replica := range stale {
			estimateReplicaSize(n.Engine, replica)
		}
		n.loop.Post(func() {
			for _, replica := range stale {
				n.cacheSize(replica)
			}
			done()
		})
	})
}

func (n *Node) cacheSize(replica *api.ReplicaStatus) {
	partition, maxAge := replica.Route.Partition, minSizeAge
	if previous := n.sizes[partition.Id]; previous.appliedIndex == replica.AppliedIndex {
		maxAge = min(max(2*previous.maxAge, minSizeAge), maxSizeAge)
	}
	n.sizes[partition.Id] = sizeEstimate{replica.SizeBytes, replica.RowBytes, partition.RangeGeneration, replica.AppliedIndex, n.loop.Now(), maxAge}
}

// estimateSize may read index blocks, so it runs outside the loops.
func estimateSize(source engine.Engine, partition *api.Descriptor) (byteCount uint64) {
	for _, span := range storage.ListSpans(partition) {
		byteCount += source.EstimateSize(span)
	}
	return byteCount
}

// estimateRowSize counts the user's rows in [start, end). No partition has the
// ID 0, so it counts no transaction records.
func estimateRowSize(source engine.Engine, start, end []byte) uint64 {
	return estimateSize(source, &api.Descriptor{Start: start, End: end})
}

func estimateReplicaSize(source engine.Engine, replica *api.ReplicaStatus) {
	partition := replica.Route.Partition
	if replica.SizeBytes = estimateSize(source, partition); partition.Id != api.MetadataPartitionID {
		replica.RowBytes = estimateRowSize(source, partition.Start, partition.End)
	}
}

func (n *Node) handleFindSplitKey(partitionID uint64) *api.Response {
	partition := n.directory.GetRoute(partitionID).GetPartition()
	if partitionID == api.MetadataPartitionID || !partition.HasReplica(n.id) {
		return newRefusal("node %d has no replica of a user partition %d", n.id, partitionID)
	}
	key := findSplitKey(n.Engine, partition)
	if key == nil {
		return newRefusal("no key of at most %d bytes divides the rows of partition %d", maxSplitKeyBytes, partitionID)
	}
	return &api.Response{SplitKey: key}
}

// findSplitKey returns the shortest key that has a third to a half of the
// partition's bytes before it, or nil. It reads no rows: it extends the key by one
// byte at a time, with a binary search over size estimates. A short key tends to
// keep rows with a common prefix together.
func findSplitKey(source engine.Engine, partition *api.Descriptor) (key []byte) {
	totalBytes := estimateRowSize(source, partition.Start, partition.End)
	estimateBytesBefore := func(key []byte) uint64 {
		switch {
		case bytes.Compare(key, partition.Start) <= 0:
			return 0
		case !partition.ContainsKey(key):
			return totalBytes
		}
		return estimateRowSize(source, partition.Start, key)
	}
	for totalBytes > 0 && len(key) < maxSplitKeyBytes {
		key = append(key, 0)
		last := &key[len(key)-1]
		*last = byte(sort.Search(math.MaxUint8, func(value int) bool {
			*last = byte(value + 1)
			return estimateBytesBefore(key) > totalBytes/2
		}))
		if byteCount := estimateBytesBefore(key); byteCount > totalBytes/3 && byteCount < totalBytes {
			return key
		}
	}
	return nil
}
