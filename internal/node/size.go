package node

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// A replica's size is estimated at most once per minSizeAge. While it applies
	// nothing, the age doubles up to maxSizeAge: only flushes and compactions change it.
	minSizeAge = 2 * time.Second
	maxSizeAge = 5 * time.Minute
	// sizePauseFactor limits the renewal of estimates to 1% of a core. One estimate
	// opens every table that its range overlaps, which takes milliseconds.
	sizePauseFactor = 100
	maxSizePause    = 5 * time.Second
	// A job of renewals has twice as many as the previous one, if that took less than
	// shortSizeJobDuration. Waking the node for each would cost more than a usual estimate.
	shortSizeJobDuration = 2 * time.Millisecond
)

// sizeEstimate is the cached size of a replica.
type sizeEstimate struct {
	sizeBytes, rowBytes uint64
	// The estimate was made at time, for rangeGeneration and appliedIndex.
	rangeGeneration, appliedIndex uint64
	time, maxAge                  time.Duration
}

// fillSizes sets the sizes of replicas, and then calls done on the control loop. It
// waits only for ranges without an estimate, and renews old estimates afterwards.
func (n *Node) fillSizes(replicas []*api.ReplicaStatus, done func()) {
	var unknown []*api.ReplicaStatus
	isQueued := make(map[uint64]bool, len(n.sizeRenewals))
	for _, queued := range n.sizeRenewals {
		isQueued[queued.Route.Partition.Id] = true
	}
	for _, replica := range replicas {
		partition := replica.Route.Partition
		cached := n.sizes[partition.Id]
		replica.SizeBytes, replica.RowBytes = cached.sizeBytes, cached.rowBytes
		age := n.loop.Now() - cached.time
		switch {
		case cached.rangeGeneration != partition.RangeGeneration:
			unknown = append(unknown, replica)
		case age < cached.maxAge && (age < minSizeAge || cached.appliedIndex == replica.AppliedIndex):
		case !isQueued[partition.Id]:
			n.sizeRenewals = append(n.sizeRenewals, &api.ReplicaStatus{Route: replica.Route, AppliedIndex: replica.AppliedIndex})
			if len(n.sizeRenewals) == 1 {
				n.renewSizes(1)
			}
		}
	}
	if len(unknown) == 0 {
		done()
		return
	}
	n.estimateSizes(unknown, done)
}

// renewSizes works through sizeRenewals, whose first count elements stay in it until
// their pause has ended.
func (n *Node) renewSizes(count int) {
	startTime := n.loop.Now()
	n.estimateSizes(n.sizeRenewals[:count], func() {
		duration, nextCount := n.loop.Now()-startTime, max(count/2, 1)
		if duration < shortSizeJobDuration {
			nextCount = 2 * count
		}
		n.loop.After(min(sizePauseFactor*duration, maxSizePause), func() {
			if n.sizeRenewals = n.sizeRenewals[count:]; len(n.sizeRenewals) > 0 {
				n.renewSizes(min(nextCount, len(n.sizeRenewals)))
			}
		})
	})
}

// estimateSizes may read index blocks, so it works outside the loops.
func (n *Node) estimateSizes(replicas []*api.ReplicaStatus, done func()) {
	n.Runtime.Go(func() {
		for _, replica := range replicas {
			estimateReplicaSize(n.Engine, replica)
		}
		n.loop.Post(func() {
			for _, replica := range replicas {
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

// estimateRowSize counts the user's rows in [start, end), with their undo records.
func estimateRowSize(source engine.Engine, start, end []byte) (byteCount uint64) {
	for _, span := range storage.ListRowSpans(&api.Descriptor{Start: start, End: end}) {
		byteCount += source.EstimateSize(span)
	}
	return byteCount
}

func estimateReplicaSize(source engine.Engine, replica *api.ReplicaStatus) {
	partition := replica.Route.Partition
	if partition.Id != api.MetadataPartitionID {
		replica.RowBytes = estimateRowSize(source, partition.Start, partition.End)
	}
	replica.SizeBytes = replica.RowBytes + source.EstimateSize(storage.MakeRecordSpan(partition.Id))
}
