package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// accountGroupCount is the number of key prefixes in the hot range. A payment's accounts share
	// one, apart from HotRangeOptions.DistantFraction.
	accountGroupCount = 64
	// hotRangeWarmUp precedes the measurement of the capacity.
	hotRangeWarmUp = 500 * time.Millisecond
	// The range has recovered once minGoodputShare of the arrivals of every later second are goodput.
	minGoodputShare = 0.95
)

// HotRangeOptions configures RunHotRange.
type HotRangeOptions struct {
	AccountCount int
	// Factor is the offered load as a multiple of one partition's capacity.
	Factor          float64
	DistantFraction float64
	// CapacityDuration must be too short for a split.
	CapacityDuration, Duration time.Duration
}

// HotRangeReport is the result of RunHotRange.
type HotRangeReport struct {
	Summary
	// RecoverySeconds is absent if the last second had too little goodput.
	RecoverySeconds *int `json:"recovery_seconds,omitempty"`
	// GoodputShares holds, for each second, the share of its arrivals that were goodput.
	GoodputShares []float64 `json:"goodput_shares"`
	// LeaderIDs are those of the partitions of the range at the end, in key order.
	LeaderIDs []uint64 `json:"leaders"`
}

// RunHotRange offers one partition more payments than it can serve, and measures how soon splits
// and leader moves absorb them.
func RunHotRange(ctx context.Context, h *Harness, options HotRangeOptions) (*HotRangeReport, error) {
	if err := h.requirePartitions(2); err != nil {
		return nil, err
	}
	control, err := h.loadDataSet(ctx, divideIntoGroups(h.partitions[0]), options.AccountCount)
	if err != nil {
		return nil, err
	}
	hot, err := h.loadDataSet(ctx, divideIntoGroups(h.partitions[1]), options.AccountCount)
	if err != nil {
		return nil, err
	}
	payments, err := h.connectStore(ctx, rebuildDisabled)
	if err != nil {
		return nil, err
	}
	newSpecification := func() workload.Specification {
		return workload.NewSpecification(workload.PatternDisjoint, options.DistantFraction)
	}
	if _, err := h.deriveRate(ctx, control, payments, newSpecification(), options.Factor, hotRangeWarmUp); err != nil {
		return nil, err
	}
	rate, err := h.deriveRate(ctx, control, payments, newSpecification(), options.Factor, options.CapacityDuration)
	if err != nil {
		return nil, err
	}
	h.startMeasurement()
	series := newArrivalSeries(time.Now(), options.Duration)
	load := h.startPayments(ctx, hot, payments, newSpecification(), workload.RunOptions{Rate: rate, RecordSample: series.recordSample})
	if err := wait.Sleep(ctx, options.Duration); err != nil {
		return nil, err
	}
	load.stopPayments()
	report := &HotRangeReport{GoodputShares: series.listGoodputShares()}
	for second := len(report.GoodputShares) - 1; second >= 0 && report.GoodputShares[second] >= minGoodputShare; second-- {
		report.RecoverySeconds = new(second)
	}
	report.Summary, _ = h.finishMeasurement()
	if report.LeaderIDs, err = h.listLeadersOfPrefixes(ctx, hot.layout.Prefixes); err != nil {
		return nil, err
	}
	h.verifyDataSets(ctx, &report.Summary)
	return report, nil
}

func divideIntoGroups(whole partition) (groups []partition) {
	for index := range accountGroupCount {
		groups = append(groups, partition{id: whole.id, base: fmt.Appendf(slices.Clone(whole.base), "/%02d", index), replicas: whole.replicas})
	}
	return groups
}

// listLeadersOfPrefixes returns the leader of each partition that holds one of prefixes, which are sorted.
func (h *Harness) listLeadersOfPrefixes(ctx context.Context, prefixes [][]byte) (leaderIDs []uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	routes, err := h.admin.ListPartitions(ctx)
	for _, route := range routes {
		if slices.ContainsFunc(prefixes, route.Partition.ContainsKey) {
			leaderIDs = append(leaderIDs, route.LeaderId)
		}
	}
	return leaderIDs, err
}
