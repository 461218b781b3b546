package node

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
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
