package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// PhaseOptions configures the periods around the faults of a benchmark. Both may be 0.
type PhaseOptions struct {
	// ControlDuration precedes the first fault.
	ControlDuration time.Duration
	// SettleDuration extends the last phase of each round.
	SettleDuration time.Duration
}

// RecoveryFigures describes the end of one fault.
type RecoveryFigures struct {
	// Both times start with the end of the fault. The second ends when all replicas vote too.
	CatchUpMilliseconds  float64 `json:"catch_up_ms"`
	RecoveryMilliseconds float64 `json:"recovery_ms"`
	// SnapshotCount covers the time since the previous recovery.
	SnapshotCount uint64 `json:"snapshot_count"`
	Return        *Phase `json:"return"`
}

// faultRun is the state of a benchmark that observes faults under background payments.
type faultRun struct {
	*Harness
	PhaseOptions
	timeline   *timeline
	background *paymentLoad
	// control is nil if ControlDuration is 0.
	control   *Phase
	snapshots *snapshotCounter
	// leaderIDs is parallel to Harness.partitions, and restored after each round.
	leaderIDs []uint64
	// reportedSnapshotCount is the sum over all RecoveryFigures so far.
	reportedSnapshotCount uint64
}

// startFaultRun starts the measurement, and returns after the control phase.
func (h *Harness) startFaultRun(ctx context.Context, options BackgroundOptions, phases PhaseOptions, rebuild rebuildPolicy) (r *faultRun, err error) {
	if err := h.waitForFullReplication(ctx); err != nil {
		return nil, err
	}
	r = &faultRun{Harness: h, PhaseOptions: phases, timeline: h.startTimeline(ctx)}
	options.recordSample = r.timeline.recordSample
	if r.background, err = h.startBackground(ctx, h.partitions, options, rebuild); err != nil {
		return nil, err
	}
	if r.control, err = r.timeline.runControl(ctx, phases.ControlDuration); err != nil {
		return nil, err
	}
	for _, target := range h.partitions {
		route, err := h.locatePartition(ctx, target)
		if err != nil {
			return nil, err
		}
		r.leaderIDs = append(r.leaderIDs, route.LeaderId)
	}
	r.snapshots, err = h.startSnapshotCounter(ctx)
	return r, err
}

// measureRecovery ends the active fault, and returns once any one node may fail again.
func (r *faultRun) measureRecovery(ctx context.Context, phases *timeline) (RecoveryFigures, error) {
	figures, startTime := RecoveryFigures{Return: phases.startPhase("return")}, time.Now()
	if err := r.endFault(); err != nil {
		return figures, err
	}
	if err := r.waitUntilCaughtUp(ctx); err != nil {
		return figures, err
	}
	figures.CatchUpMilliseconds = convertToMilliseconds(time.Since(startTime))
	if err := r.waitForFullReplication(ctx); err != nil {
		return figures, err
	}
	figures.RecoveryMilliseconds = convertToMilliseconds(time.Since(startTime))
	err := r.snapshots.collectCounts(ctx, r.nodeIDs...)
	figures.SnapshotCount, r.reportedSnapshotCount = r.snapshots.total-r.reportedSnapshotCount, r.snapshots.total
	return figures, err
}

func (r *faultRun) waitUntilSettled(ctx context.Context) error {
	return wait.Sleep(ctx, r.SettleDuration)
}

// restoreLeaders transfers every partition to its initial leader, one at a time.
func (r *faultRun) restoreLeaders(ctx context.Context) error {
	for index, target := range r.partitions {
		leaderID := r.leaderIDs[index]
		err := waitUntil(ctx, fmt.Sprintf("node %d leads partition %d", leaderID, target.id), slowPollInterval, func(ctx context.Context) error {
			route, err := r.locatePartition(ctx, target)
			// Placement may have moved the replica during a long absence.
			if err != nil || route.LeaderId == leaderID || !route.Partition.HasReplica(leaderID) {
				return err
			}
			return r.measureSwitch(ctx, target, func() error { return r.transferLeader(ctx, target, leaderID) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}
