package bench

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// successorPeriod is how long after a switch the new leader's caches count as cold.
const successorPeriod = 100 * time.Millisecond

// switchLog records planned switches. It is safe for concurrent use.
type switchLog struct {
	pauses *workload.Histogram
	// paymentLatency covers the payments that overlapped a switch of one of their
	// partitions.
	paymentLatency *workload.Histogram
	// successorLatency covers the payments that arrived within successorPeriod of
	// the end of such a switch.
	successorLatency *workload.Histogram

	mutex sync.RWMutex
	// endTimes holds the end of each partition's latest switch, or the zero time
	// while that switch runs.
	endTimes map[uint64]time.Time
}

func newSwitchLog() *switchLog {
	return &switchLog{
		pauses: workload.NewHistogram(), paymentLatency: workload.NewHistogram(), successorLatency: workload.NewHistogram(),
		endTimes: map[uint64]time.Time{},
	}
}

// trackSwitch marks the partitions as switching while action runs.
func (l *switchLog) trackSwitch(partitions []partition, action func() error) error {
	l.setEndTime(partitions, time.Time{})
	defer func() { l.setEndTime(partitions, time.Now()) }()
	return action()
}

func (l *switchLog) setEndTime(partitions []partition, endTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, partition := range partitions {
		l.endTimes[partition.id] = endTime
	}
}

// hasSwitchSince reports whether one of the partitions was switching at some
// time from startTime to now.
func (l *switchLog) hasSwitchSince(startTime time.Time, partitionIDs ...uint64) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.ContainsFunc(partitionIDs, func(id uint64) bool {
		endTime, ok := l.endTimes[id]
		return ok && (endTime.IsZero() || !endTime.Before(startTime))
	})
}

// switchLeader moves the partition's leadership to another voter and records
// the pause. onTransfer, if not nil, is called just before the transfer request.
func (h *Harness) switchLeader(ctx context.Context, target partition, onTransfer func()) error {
	route, err := h.locatePartition(ctx, target)
	if err != nil {
		return err
	}
	return h.measureSwitch(ctx, target, func() error {
		if onTransfer != nil {
			onTransfer()
		}
		return h.transferToOtherVoter(ctx, target, route)
	})
}

// measureSwitch records the pause of the planned switch that transfer performs.
func (h *Harness) measureSwitch(ctx context.Context, target partition, transfer func() error) error {
	partitions := []partition{target}
	gaps, err := measureGaps(ctx, partitions, h.probeWithStatement, 0, func() error { return h.switches.trackSwitch(partitions, transfer) })
	if err != nil {
		return err
	}
	h.switches.pauses.RecordDuration(gaps[0])
	return nil
}

// getFirstSwitchDelay spreads the switches of all shards evenly over interval.
func getFirstSwitchDelay(shard workload.Shard, interval time.Duration) time.Duration {
	return interval / time.Duration(shard.Count) * time.Duration(shard.Index+1)
}

// switchPeriodically starts a switch every interval until endTime, taking the shard's
// partitions in turn. Switches do not overlap, so a slow one delays the next.
// One that every voter refuses, as a drained or dead one does, is not counted.
// With interval 0 it only waits until endTime.
func (h *Harness) switchPeriodically(ctx context.Context, partitions []partition, shard workload.Shard, interval time.Duration, endTime time.Time) error {
	partitions = selectShard(partitions, shard)
	switchTime := time.Now().Add(getFirstSwitchDelay(shard, interval))
	for index := 0; interval > 0 && len(partitions) > 0 && switchTime.Before(endTime) && time.Now().Before(endTime); index++ {
		if err := wait.SleepUntil(ctx, switchTime); err != nil {
			return err
		}
		err := h.switchLeader(ctx, partitions[index%len(partitions)], nil)
		if isRefusedRequest(err) {
			h.logProgress("skipped a switch: %v", err)
		} else if err != nil {
			return err
		}
		switchTime = switchTime.Add(interval)
	}
	return wait.SleepUntil(ctx, endTime)
}

// isRefusedRequest reports whether a node has refused a request, such as a transfer to a drained or degraded voter.
func isRefusedRequest(err error) bool {
	refusal, ok := errors.AsType[*router.ResponseError](err)
	return ok && refusal.Code == api.ErrorCode_ERROR_CODE_REFUSED
}
