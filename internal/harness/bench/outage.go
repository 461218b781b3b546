package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// outagePhaseCount is the number of points in the time series of an outage.
const outagePhaseCount = 10

// OutageFigures describes the period of FaultOutage. Its phases cover only payments
// on separate accounts in the partitions that stay available, so that no lock of a
// blocked payment delays them.
type OutageFigures struct {
	NodeIDs            []uint64 `json:"nodes"`
	DownPartitionCount int      `json:"down_partition_count"`
	IsMetadataDown     bool     `json:"metadata_down"`
	Control            *Phase   `json:"control,omitempty"`
	Series             []*Phase `json:"series"`
	RecoveryFigures
}

func hasMajorityWithout(replicas, downIDs []uint64) bool {
	runningCount := len(slices.DeleteFunc(slices.Clone(replicas), func(id uint64) bool { return slices.Contains(downIDs, id) }))
	return 2*runningCount > len(replicas)
}

// selectOutage returns the two nodes without which closest to half the partitions
// have no majority, and the other partitions. Among equals it spares the metadata.
func selectOutage(nodeIDs []uint64, partitions []partition, metadataReplicas []uint64) (downIDs []uint64, available []partition, err error) {
	minCost := math.Inf(1)
	for index, first := range nodeIDs {
		for _, second := range nodeIDs[index+1:] {
			pair := []uint64{first, second}
			remaining := slices.DeleteFunc(slices.Clone(partitions), func(p partition) bool { return !hasMajorityWithout(p.replicas, pair) })
			cost := math.Abs(float64(2*len(remaining) - len(partitions)))
			if !hasMajorityWithout(metadataReplicas, pair) {
				cost += 0.5
			}
			if cost < minCost && len(remaining) > 0 && len(remaining) < len(partitions) {
				minCost, downIDs, available = cost, pair, remaining
			}
		}
	}
	if downIDs == nil {
		return nil, nil, fmt.Errorf("no two of the %d nodes hold the majority of only some partitions; use 4 nodes", len(nodeIDs))
	}
	return downIDs, available, nil
}

// runOutage kills two nodes while the background payments continue on all partitions.
func (r *faultRun) runOutage(ctx context.Context, options FailoverOptions) (*OutageFigures, error) {
	r.timeline.startPhase(FaultOutage)
	locateCtx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	metadata, err := r.admin.LocatePartition(locateCtx, api.MetadataPartitionID)
	if err != nil {
		return nil, err
	}
	downIDs, available, err := selectOutage(r.nodeIDs, r.partitions, metadata.Partition.Voters)
	if err != nil {
		return nil, err
	}
	figures := &OutageFigures{
		NodeIDs: downIDs, DownPartitionCount: len(r.partitions) - len(available), IsMetadataDown: !hasMajorityWithout(metadata.Partition.Voters, downIDs),
	}
	data, err := r.loadDataSet(ctx, available, options.AccountCount*len(available)/len(r.partitions))
	if err != nil {
		return nil, err
	}
	phases := r.startTimeline(ctx)
	rate := r.background.rate * float64(len(available)) / float64(len(r.partitions))
	load := r.startPayments(ctx, data, r.background.store, options.newSpecification(), workload.RunOptions{Rate: rate, RecordSample: phases.recordSample})
	if figures.Control, err = phases.runControl(ctx, r.ControlDuration); err != nil {
		return nil, err
	}

	duration := options.getFaultDuration(FaultOutage)
	r.logProgress("killing nodes %v for %v, which stops %d of %d partitions", downIDs, duration, figures.DownPartitionCount, len(r.partitions))
	if err := r.snapshots.collectCounts(ctx, downIDs...); err != nil {
		return nil, err
	}
	figures.Series = append(figures.Series, phases.startPhase(FaultOutage))
	startTime := time.Now()
	if err := r.killNodes(downIDs...); err != nil {
		return nil, err
	}
	for index := 1; index <= outagePhaseCount; index++ {
		if err := wait.SleepUntil(ctx, startTime.Add(duration*time.Duration(index)/outagePhaseCount)); err != nil {
			return nil, err
		}
		if index < outagePhaseCount {
			figures.Series = append(figures.Series, phases.startPhase(FaultOutage))
		}
	}
	if figures.RecoveryFigures, err = r.measureRecovery(ctx, phases); err != nil {
		return nil, err
	}
	err = r.waitUntilSettled(ctx)
	phases.finishTimeline(load)
	return figures, err
}
