package replicacheck

import (
	"context"
	"log/slog"
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

const (
	// DefaultInterval reads 1.7 TB per node at a mean of 3 MB/s.
	DefaultInterval = 7 * 24 * time.Hour
	// backgroundBytesPerSecond leaves room for the checks that other leaders start on the same node.
	backgroundBytesPerSecond = 16 << 20
	// An interval has roundCount rounds, which are at least minRoundInterval apart.
	roundCount, minRoundInterval = 1000, 200 * time.Millisecond
)

// Monitor checks, once per Interval, each partition that one node leads.
//
// It stores nothing. Each partition has a fixed offset in the interval, by the wall clock, so
// neither a restart nor a change of leader makes the checks begin again.
type Monitor struct {
	NodeID   uint64
	Interval time.Duration
	// GetClientConfig returns how to reach the cluster, with administrative rights.
	GetClientConfig func() client.Config
	Logger          *slog.Logger

	// faultyIDs holds the partitions that each round checks again, until all their replicas agree.
	faultyIDs                                map[uint64]bool
	faultyCount, agreedCount, uncheckedCount atomic.Int64
}

// Statistics describes the checks of a Monitor.
type Statistics struct {
	// FaultyCount is the number of partitions with a replica that has differed or been damaged, and not agreed since.
	FaultyCount int64
	// AgreedCount and UncheckedCount count the checks without a fault, by whether all replicas took part.
	AgreedCount, UncheckedCount int64
}

// GetStatistics is safe for concurrent use.
func (m *Monitor) GetStatistics() Statistics {
	return Statistics{m.faultyCount.Load(), m.agreedCount.Load(), m.uncheckedCount.Load()}
}

// Run returns when ctx ends, or at once if Interval is 0.
func (m *Monitor) Run(ctx context.Context) {
	system := platform.FromContext(ctx)
	m.faultyIDs = map[uint64]bool{}
	for startTime := system.GetWallTime(); m.Interval > 0 && system.Sleep(ctx, max(m.Interval/roundCount, minRoundInterval)) == nil; {
		endTime := system.GetWallTime()
		if err := m.runRound(ctx, startTime, endTime); err != nil {
			m.Logger.Warn("replica checks cannot start", "error", err)
			continue
		}
		startTime = endTime
	}
}

// isDue reports whether the offset of partitionID lies in (startTime, endTime].
func isDue(partitionID uint64, interval time.Duration, startTime, endTime int64) bool {
	// Multiples of the golden ratio spread consecutive IDs evenly.
	const goldenRatio = 0x9e3779b97f4a7c15
	offset, _ := bits.Mul64(partitionID*goldenRatio, uint64(interval))
	return (endTime+int64(offset))/int64(interval) > (startTime+int64(offset))/int64(interval)
}

func (m *Monitor) runRound(ctx context.Context, startTime, endTime int64) error {
	cluster, err := admin.Connect(ctx, m.GetClientConfig())
	if err != nil {
		return err
	}
	defer cluster.Close()
	status, err := cluster.QueryNodeStatus(ctx, m.NodeID, &api.GetNodeStatus{LeadersOnly: true})
	if err != nil || !format.IsActive(format.ReplicaChecks, status.FormatVersion) {
		return err
	}
	dueIDs := slices.Sorted(maps.Keys(m.faultyIDs))
	for _, replica := range status.Replicas {
		if id := replica.Route.Partition.Id; isDue(id, m.Interval, startTime, endTime) && !m.faultyIDs[id] {
			dueIDs = append(dueIDs, id)
		}
	}
	for _, id := range dueIDs {
		m.recordResult(Checker{cluster, backgroundBytesPerSecond}.CheckPartition(ctx, id))
	}
	return nil
}

func (m *Monitor) recordResult(result Result) {
	level := slog.LevelWarn
	switch {
	case result.HasFault():
		m.faultyIDs[result.PartitionID], level = true, slog.LevelError
	case len(result.Problems) > 0:
		m.uncheckedCount.Add(1)
	default:
		delete(m.faultyIDs, result.PartitionID)
		m.agreedCount.Add(1)
	}
	m.faultyCount.Store(int64(len(m.faultyIDs)))
	for _, problem := range result.Problems {
		m.Logger.Log(context.Background(), level, "replica check failed", "partition", result.PartitionID, "replica", problem.NodeID, "kind", problem.Kind, "detail", problem.Detail)
	}
}
