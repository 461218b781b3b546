package bench

import (
	"context"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// SecondCrashRound describes one FaultSecondCrash.
type SecondCrashRound struct {
	// NodeID is the node that returns, and CrashedID the one that is killed then.
	NodeID    uint64 `json:"node"`
	CrashedID uint64 `json:"crashed_node"`
	// StallMilliseconds is the longest time without a commit on any partition.
	StallMilliseconds float64 `json:"stall_ms"`
	Absence           *Phase  `json:"absence"`
	During            *Phase  `json:"during"`
	RecoveryFigures
}

// runSecondCrashRound kills the node with the most leaders for a while. Just after its
// return, it kills the node that then has the most, until all partitions commit again.
func (r *faultRun) runSecondCrashRound(ctx context.Context, options FailoverOptions) (round SecondCrashRound, err error) {
	if round.NodeID, _, err = r.findBusiestLeader(ctx); err != nil {
		return round, err
	}
	if err := r.snapshots.collectCounts(ctx, r.nodeIDs...); err != nil {
		return round, err
	}
	round.Absence = r.timeline.startPhase("absence")
	if err := r.killNodes(round.NodeID); err != nil {
		return round, err
	}
	if err := wait.Sleep(ctx, options.getFaultDuration(FaultSecondCrash)); err != nil {
		return round, err
	}
	if round.CrashedID, _, err = r.findBusiestLeader(ctx); err != nil {
		return round, err
	}
	gaps, err := measureGaps(ctx, r.partitions, r.probeWithCommit, failoverProbeDelay, func() error {
		if err := r.endFault(); err != nil {
			return err
		}
		time.Sleep(options.CrashDelay)
		round.During = r.timeline.startPhase(FaultSecondCrash)
		return r.killNodes(round.CrashedID)
	})
	if err != nil {
		return round, err
	}
	round.StallMilliseconds = convertToMilliseconds(slices.Max(gaps))
	if round.RecoveryFigures, err = r.measureRecovery(ctx, r.timeline); err != nil {
		return round, err
	}
	return round, r.waitUntilSettled(ctx)
}
