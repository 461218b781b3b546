package console

import (
	"strconv"

	"github.com/handoffdb/handoffdb/api"
)

// contendedKeyLimit is the number of keys that each node reports. It exceeds 1, since
// the waits for a key are spread over two nodes after a leader change.
const contendedKeyLimit = 3

// keyView describes the lock waits for one key during the last 5 to 10 seconds.
type keyView struct {
	// Key is quoted.
	Key         string `json:"key"`
	PartitionID uint64 `json:"partition,string"`
	WaitCount   uint64 `json:"wait_count"`
	// WaitMilliseconds is the sum of the waits that have ended.
	WaitMilliseconds float64 `json:"wait_ms"`
	RefusalCount     uint64  `json:"refusal_count"`
}

// findBusiestKey returns the key with the longest total wait, or nil if no key has had a waiter.
func (m *model) findBusiestKey() *keyView {
	if len(m.overview.Diagnostics.GetContendedKeys()) == 0 {
		return nil
	}
	key := m.overview.Diagnostics.GetContendedKeys()[0]
	return &keyView{
		Key: strconv.Quote(string(key.Key)), PartitionID: key.PartitionId,
		WaitCount: key.WaitCount, WaitMilliseconds: float64(key.WaitUs) / 1000, RefusalCount: key.RefusalCount,
	}
}

// requestedKeyView describes the key of the most requests during the last seconds.
type requestedKeyView struct {
	// Key is quoted.
	Key               string  `json:"key"`
	PartitionID       uint64  `json:"partition,string"`
	RequestsPerSecond float64 `json:"requests_per_second"`
}

// findRequestedKey returns nil if no key stands out.
func (m *model) findRequestedKey() *requestedKeyView {
	key := m.overview.Diagnostics.GetBusiestKey()
	if key == nil {
		return nil
	}
	return &requestedKeyView{strconv.Quote(string(key.Key)), key.PartitionId, key.RequestsPerSecond}
}

// findBusiestPartition returns the partition with the highest commit rate, or nil if all are idle.
func (m *model) findBusiestPartition() *partitionView {
	busiestIndex, maxRate := 0, 0.0
	for index, partition := range m.overview.Partitions {
		if rate := partition.Leader.GetCommitsPerSecond(); rate > maxRate {
			busiestIndex, maxRate = index, rate
		}
	}
	if maxRate == 0 {
		return nil
	}
	return new(m.getPartitionRow(busiestIndex))
}

// rangeID identifies a partition between two splits.
type rangeID struct{ partitionID, rangeGeneration uint64 }

// partitionSizes holds estimated bytes on disk.
type partitionSizes map[rangeID]uint64

func newPartitionSizes(leaders map[uint64]*api.ReplicaStatus) partitionSizes {
	sizes := make(partitionSizes, len(leaders))
	for id, leader := range leaders {
		sizes[rangeID{id, leader.Route.Partition.RangeGeneration}] = leader.SizeBytes
	}
	return sizes
}

// getSize returns nil if no leader has reported the size of the current range of partition.
func (s partitionSizes) getSize(partition *api.Descriptor) *uint64 {
	if size, isKnown := s[rangeID{partition.Id, partition.RangeGeneration}]; isKnown {
		return &size
	}
	return nil
}
