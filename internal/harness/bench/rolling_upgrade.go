package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// minRollingNodeCount keeps a majority while one node is away.
const minRollingNodeCount = 3

// RollingUpgradeOptions configures RunRollingUpgrade.
type RollingUpgradeOptions struct {
	BackgroundOptions
	PhaseOptions
	// Absence runs from a node's exit to its start, and may be 0.
	Absence time.Duration
	// RoundCount is the number of nodes that restart. 0 means all.
	RoundCount int
	// SwitchInterval is the time between leader transfers during an absence, or 0 for none.
	SwitchInterval time.Duration
	// RestartsVoter restarts a second node in the middle of each absence.
	RestartsVoter bool
	// WipesDisk deletes the data of each absent node. It requires a temporary cluster.
	WipesDisk bool
}

// UpgradeRound describes the restart of one node.
type UpgradeRound struct {
	NodeID            uint64  `json:"node"`
	LeaderCount       int     `json:"leader_count"`
	DrainMilliseconds float64 `json:"drain_ms"`
	// ReplicaMegabytes is the node's estimate of its replicas before it stops.
	ReplicaMegabytes float64 `json:"replica_mb"`
	// RebuildRate is ReplicaMegabytes divided by the catch-up time of a wiped node.
	RebuildRate  float64 `json:"rebuild_mb_per_second,omitempty"`
	Drain        *Phase  `json:"drain"`
	Absence      *Phase  `json:"absence"`
	VoterRestart *Phase  `json:"voter_restart,omitempty"`
	// AfterVoterRestart is the rest of the absence, once all partitions commit again.
	AfterVoterRestart *Phase `json:"after_voter_restart,omitempty"`
	RecoveryFigures
	LeaderReturn *Phase `json:"leader_return"`
}

// RollingUpgradeReport is the result of RunRollingUpgrade.
type RollingUpgradeReport struct {
	Summary
	SwitchFigures
	SnapshotCount          uint64  `json:"snapshot_count"`
	CatchUpMaxMilliseconds float64 `json:"catch_up_max_ms"`
	ExtraMegabytes         float64 `json:"extra_memory_mb"`
	// UpgradeLatency covers all payments that arrived after the control phase.
	UpgradeLatency workload.LatencySummary `json:"upgrade_latency"`
	P99Ratio       float64                 `json:"p99_ratio,omitempty"`
	Control        *Phase                  `json:"control,omitempty"`
	Rounds         []*UpgradeRound         `json:"rounds"`
}

// upgradeRun is the state of one RunRollingUpgrade.
type upgradeRun struct {
	*faultRun
	options RollingUpgradeOptions
}

// RunRollingUpgrade stops and restarts one node after another, under load.
func RunRollingUpgrade(ctx context.Context, h *Harness, options RollingUpgradeOptions) (report *RollingUpgradeReport, err error) {
	switch {
	case h.processes == nil:
		return nil, fmt.Errorf("a rolling upgrade %w", errRemoteCluster)
	case options.WipesDisk && !h.isTemporary:
		return nil, errors.New("wiping a node requires a temporary cluster")
	case len(h.nodeIDs) < max(minRollingNodeCount, options.RoundCount):
		return nil, fmt.Errorf("the cluster has %d nodes, and the benchmark requires %d", len(h.nodeIDs), max(minRollingNodeCount, options.RoundCount))
	}
	r := &upgradeRun{options: options}
	if r.faultRun, err = h.startFaultRun(ctx, options.BackgroundOptions, options.PhaseOptions, rebuildDisabled); err != nil {
		return nil, err
	}
	report = &RollingUpgradeReport{Control: r.control}
	for index, nodeID := range h.nodeIDs {
		if index > 0 && index == options.RoundCount {
			break
		}
		round, err := r.runRound(ctx, nodeID)
		if err != nil {
			return nil, fmt.Errorf("restart node %d: %w", nodeID, err)
		}
		h.logProgress("node %d caught up in %.0f ms, with %d snapshots", nodeID, round.CatchUpMilliseconds, round.SnapshotCount)
		report.Rounds = append(report.Rounds, round)
		report.CatchUpMaxMilliseconds = max(report.CatchUpMaxMilliseconds, round.CatchUpMilliseconds)
	}
	r.timeline.finishTimeline(r.background)
	report.Summary, report.SwitchFigures = h.finishMeasurement()
	if err := r.snapshots.collectCounts(ctx, h.nodeIDs...); err != nil {
		return nil, err
	}
	report.SnapshotCount, report.ExtraMegabytes = r.snapshots.total, r.timeline.getExtraMegabytes()
	report.UpgradeLatency = r.timeline.summarizeAfterControl()
	report.P99Ratio = r.timeline.getP99Ratio(report.UpgradeLatency)
	h.verifyDataSets(ctx, &report.Summary)
	return report, nil
}

func (r *upgradeRun) runRound(ctx context.Context, nodeID uint64) (*UpgradeRound, error) {
	statusCtx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	status, err := r.admin.GetNodeStatus(statusCtx, nodeID)
	if err != nil {
		return nil, err
	}
	round := &UpgradeRound{NodeID: nodeID, LeaderCount: int(status.LeaderCount), ReplicaMegabytes: convertToMegabytes(clusterStatus{status}.getReplicaBytes())}
	if err := r.snapshots.collectCounts(ctx, nodeID); err != nil {
		return nil, err
	}

	r.logProgress("stopping node %d for %v", nodeID, r.options.Absence)
	round.Drain = r.timeline.startPhase("drain")
	drainTime := time.Now()
	r.undoFault = func() error { return r.processes.Restart(nodeID) }
	if err := r.processes.Terminate(nodeID); err != nil {
		return nil, err
	}
	round.DrainMilliseconds = convertToMilliseconds(time.Since(drainTime))
	if err := r.runAbsence(ctx, round); err != nil {
		return nil, err
	}
	if round.RecoveryFigures, err = r.measureRecovery(ctx, r.timeline); err != nil {
		return nil, err
	}
	if r.options.WipesDisk {
		round.RebuildRate = roundFigure(1000 * round.ReplicaMegabytes / round.CatchUpMilliseconds)
	}
	round.LeaderReturn = r.timeline.startPhase("leader_return")
	if err := r.restoreLeaders(ctx); err != nil {
		return nil, err
	}
	return round, r.waitUntilSettled(ctx)
}

// runAbsence ends on time even if the cluster is unavailable.
func (r *upgradeRun) runAbsence(ctx context.Context, round *UpgradeRound) error {
	round.Absence = r.timeline.startPhase("absence")
	endTime := time.Now().Add(r.options.Absence)
	if r.options.WipesDisk {
		index := slices.IndexFunc(r.processes.Nodes, func(node localcluster.Node) bool { return node.ID == round.NodeID })
		if err := os.RemoveAll(r.processes.Nodes[index].DataDirectory); err != nil {
			return err
		}
	}
	if r.options.RestartsVoter {
		if err := r.switchDuringAbsence(ctx, round.NodeID, endTime.Add(-r.options.Absence/2)); err != nil {
			return err
		}
		if err := r.restartVoter(ctx, round, endTime); err != nil {
			return err
		}
	}
	return r.switchDuringAbsence(ctx, round.NodeID, endTime)
}

// switchDuringAbsence transfers one partition's leadership per SwitchInterval among
// the running nodes, until endTime. A transfer that fails is not counted.
func (r *upgradeRun) switchDuringAbsence(ctx context.Context, absentID uint64, endTime time.Time) error {
	switchCtx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	for index := 0; r.options.SwitchInterval > 0 && wait.Sleep(switchCtx, r.options.SwitchInterval) == nil; index++ {
		target := r.partitions[index%len(r.partitions)]
		route, err := r.locatePartition(switchCtx, target)
		if err == nil {
			successorID := getNextVoter(route)
			if successorID == absentID {
				route.LeaderId = absentID
				successorID = getNextVoter(route)
			}
			err = r.measureSwitch(switchCtx, target, func() error { return r.transferLeader(switchCtx, target, successorID) })
		}
		if err != nil && switchCtx.Err() == nil {
			r.logProgress("skipped a switch: %v", err)
		}
	}
	return wait.SleepUntil(ctx, endTime)
}

// restartVoter restarts the node after the absent one, and waits until every
// partition commits again, or until endTime.
func (r *upgradeRun) restartVoter(ctx context.Context, round *UpgradeRound, endTime time.Time) error {
	voterID := r.nodeIDs[(slices.Index(r.nodeIDs, round.NodeID)+1)%len(r.nodeIDs)]
	if err := r.snapshots.collectCounts(ctx, voterID); err != nil {
		return err
	}
	r.logProgress("restarting node %d meanwhile", voterID)
	round.VoterRestart = r.timeline.startPhase("voter_restart")
	if err := errors.Join(r.processes.Terminate(voterID), r.processes.Restart(voterID)); err != nil {
		return err
	}
	probeCtx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	for _, target := range r.partitions {
		if err := wait.Until(probeCtx, fastPollInterval, func() error { return r.probeWithCommit(probeCtx, target) }); err != nil {
			r.logProgress("partition %d did not commit before the end of the absence: %v", target.id, err)
			return ctx.Err()
		}
	}
	round.AfterVoterRestart = r.timeline.startPhase("after_voter_restart")
	return nil
}
