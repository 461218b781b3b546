package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// failoverProbeDelay is negligible against a failover, and bounds the load
	// of the probers.
	failoverProbeDelay = 2 * time.Millisecond
	// failoverCommitRate, per second, is that of the drain target.
	failoverCommitRate = 3000
	// spinnersPerCPU leaves a node's thread about a third of a processor.
	spinnersPerCPU = 2
	// saturationConcurrency is the number of closed-loop payments beside the spinners,
	// and in a measurement of the capacity.
	saturationConcurrency = 512
	// defaultFaultDuration applies to the faults that no election ends.
	defaultFaultDuration = 10 * time.Second
)

// FailoverOptions configures RunFailover.
type FailoverOptions struct {
	BackgroundOptions
	PhaseOptions
	Faults []string
	// FaultDuration is the least length of each fault other than FaultCPU, or 0.
	FaultDuration time.Duration
	// RepeatCount is the number of rounds of each fault other than FaultCPU and FaultOutage.
	RepeatCount        int
	TransactionCount   int
	SaturationDuration time.Duration
	// CrashDelay runs from the first answer of the returning node to FaultSecondCrash.
	CrashDelay time.Duration
}

// Validate reports contradictory options.
func (o FailoverOptions) Validate() error {
	return checkChoices("fault", o.Faults, []string{FaultKill, FaultPause, FaultCut, FaultDelay, FaultSecondCrash, FaultOutage, FaultCPU})
}

func (o FailoverOptions) getFaultDuration(fault string) time.Duration {
	if o.FaultDuration == 0 && (fault == FaultDelay || fault == FaultSecondCrash || fault == FaultOutage) {
		return defaultFaultDuration
	}
	return o.FaultDuration
}

// FailoverRound describes one fault.
type FailoverRound struct {
	Fault                string  `json:"fault"`
	NodeID               uint64  `json:"node"`
	LeaderCount          int     `json:"leader_count"`
	FailoverMilliseconds float64 `json:"failover_ms"`
	OpenFigures
	// MaxLeaderCount is the most partitions that one node leads after the failover.
	MaxLeaderCount int `json:"max_leader_count"`
	// RemainingLeaderCount is the part of LeaderCount that the node kept during FaultDelay.
	RemainingLeaderCount int    `json:"remaining_leader_count,omitempty"`
	During               *Phase `json:"during"`
	RecoveryFigures
}

// SaturationFigures describes the period of FaultCPU.
type SaturationFigures struct {
	ElectionCount uint64 `json:"elections"`
	PaymentFigures
}

// FailoverReport is the result of RunFailover.
type FailoverReport struct {
	Summary
	OpenFigures
	FailoverMaxMilliseconds float64            `json:"failover_max_ms"`
	FailoverMaxByFault      map[string]float64 `json:"failover_max_ms_by_fault"`
	Control                 *Phase             `json:"control,omitempty"`
	Outage                  *OutageFigures     `json:"outage,omitempty"`
	Rounds                  []FailoverRound    `json:"rounds"`
	SecondCrashes           []SecondCrashRound `json:"second_crashes,omitempty"`
	Saturation              *SaturationFigures `json:"saturation,omitempty"`
	Background              PaymentFigures     `json:"background"`
}

// RunFailover makes the node with the most leaders fail, repeatedly, under load.
// FaultCut requires a harness opened with UsesProxies, and FaultDelay one with DelaysLinks.
func RunFailover(ctx context.Context, h *Harness, options FailoverOptions) (*FailoverReport, error) {
	if h.processes == nil {
		return nil, fmt.Errorf("failover %w", errRemoteCluster)
	}
	for _, fault := range []string{FaultCut, FaultDelay} {
		if h.mesh == nil && slices.Contains(options.Faults, fault) {
			return nil, fmt.Errorf("fault %s requires a temporary cluster", fault)
		}
	}
	paymentStore, err := h.connectStore(ctx, rebuildEnabled)
	if err != nil {
		return nil, err
	}
	r, err := h.startFaultRun(ctx, options.BackgroundOptions, options.PhaseOptions, rebuildEnabled)
	if err != nil {
		return nil, err
	}
	report := &FailoverReport{FailoverMaxByFault: map[string]float64{}, Control: r.control}
	for _, fault := range options.Faults {
		for index := 0; fault != FaultCPU && fault != FaultOutage && index < options.RepeatCount; index++ {
			if err := r.addRound(ctx, report, fault, paymentStore, options); err != nil {
				return nil, fmt.Errorf("fault %s: %w", fault, err)
			}
		}
	}
	if slices.Contains(options.Faults, FaultOutage) {
		if report.Outage, err = r.runOutage(ctx, options); err != nil {
			return nil, fmt.Errorf("fault %s: %w", FaultOutage, err)
		}
	}
	report.Background = r.timeline.finishTimeline(r.background)
	report.Summary, _ = h.finishMeasurement()
	if slices.Contains(options.Faults, FaultCPU) {
		if report.Saturation, err = h.saturateProcessors(ctx, paymentStore, options); err != nil {
			return nil, err
		}
	}
	h.verifyDataSets(ctx, &report.Summary)
	return report, nil
}

// addRound injects fault once, with the leaders as they were in the control phase.
func (r *faultRun) addRound(ctx context.Context, report *FailoverReport, fault string, paymentStore store, options FailoverOptions) error {
	r.timeline.startPhase("setup")
	if err := r.restoreLeaders(ctx); err != nil {
		return err
	}
	if fault == FaultSecondCrash {
		round, err := r.runSecondCrashRound(ctx, options)
		if err != nil {
			return fmt.Errorf("node %d, and then node %d: %w", round.NodeID, round.CrashedID, err)
		}
		r.logProgress("crash of node %d after the return of node %d: a stall of %.0f ms", round.CrashedID, round.NodeID, round.StallMilliseconds)
		report.SecondCrashes = append(report.SecondCrashes, round)
		return nil
	}
	round, err := r.runFailoverRound(ctx, fault, paymentStore, options)
	if err != nil {
		return fmt.Errorf("node %d: %w", round.NodeID, err)
	}
	r.logProgress("%s of node %d: failover in %.0f ms, %d of %d survived",
		fault, round.NodeID, round.FailoverMilliseconds, round.Survived, round.OpenTransactions)
	report.Rounds = append(report.Rounds, round)
	report.addFigures(round.OpenFigures)
	report.FailoverMaxByFault[fault] = max(report.FailoverMaxByFault[fault], round.FailoverMilliseconds)
	report.FailoverMaxMilliseconds = max(report.FailoverMaxMilliseconds, round.FailoverMilliseconds)
	return nil
}

func (r *faultRun) runFailoverRound(ctx context.Context, fault string, paymentStore store, options FailoverOptions) (FailoverRound, error) {
	nodeID, partitions, err := r.findBusiestLeader(ctx)
	round := FailoverRound{Fault: fault, NodeID: nodeID, LeaderCount: len(partitions)}
	if err != nil {
		return round, err
	}
	data, err := r.loadDataSet(ctx, partitions, 2*(options.TransactionCount+len(partitions)))
	if err != nil {
		return round, err
	}
	stream := data.addStream(workload.NewSpecification(workload.PatternDisjoint, StandardCrossPartitionFraction))
	payments, err := openPayments(ctx, stream, paymentStore, options.TransactionCount)
	if err != nil {
		return round, err
	}
	if err := r.checkLeader(ctx, partitions, nodeID); err != nil {
		return round, fmt.Errorf("leaders moved before the fault: %w", err)
	}
	if err := r.snapshots.collectCounts(ctx, nodeID); err != nil {
		return round, err
	}

	var endTime time.Time
	gaps, err := measureGaps(ctx, partitions, r.probeWithCommit, failoverProbeDelay, func() error {
		round.During, endTime = r.timeline.startPhase(fault), time.Now().Add(options.getFaultDuration(fault))
		if err := r.injectFault(fault, nodeID); err != nil {
			return err
		}
		if fault == FaultDelay {
			// A slow node need not lose its leaders.
			return wait.SleepUntil(ctx, endTime)
		}
		return r.waitForNewLeaders(ctx, partitions, nodeID)
	})
	if err != nil {
		return round, err
	}
	round.FailoverMilliseconds = convertToMilliseconds(slices.Max(gaps))
	if fault == FaultDelay {
		if round.RemainingLeaderCount, err = r.countLeaders(ctx, partitions, nodeID); err != nil {
			return round, err
		}
	}
	if _, partitions, err = r.findBusiestLeader(ctx); err != nil {
		return round, err
	}
	round.MaxLeaderCount = len(partitions)
	round.OpenFigures = r.commitPayments(ctx, data, stream, payments, newCommitSchedule(len(payments), failoverCommitRate), newRecorder())
	if err := wait.SleepUntil(ctx, endTime); err != nil {
		return round, err
	}
	if round.RecoveryFigures, err = r.measureRecovery(ctx, r.timeline); err != nil {
		return round, err
	}
	return round, r.waitUntilSettled(ctx)
}

// runWithoutBusiestNode calls run while the node with the most leaders is down. It then restores that
// node, the leaders and the routes of paymentStore.
func (h *Harness) runWithoutBusiestNode(ctx context.Context, paymentStore store, run func() error) error {
	nodeID, partitions, err := h.findBusiestLeader(ctx)
	if err != nil {
		return err
	}
	for _, step := range []func() error{
		func() error { return h.killNodes(nodeID) },
		func() error { return h.waitForNewLeaders(ctx, partitions, nodeID) },
		run,
		func() error { return h.healFault(ctx) },
		func() error { return h.spreadLeaders(ctx) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return preloadClients(ctx, paymentStore.clients)
}

// countLeaders returns how many of the partitions the node leads.
func (h *Harness) countLeaders(ctx context.Context, partitions []partition, nodeID uint64) (count int, err error) {
	for _, target := range partitions {
		route, err := h.locatePartition(ctx, target)
		if err != nil {
			return 0, err
		}
		if route.LeaderId == nodeID {
			count++
		}
	}
	return count, nil
}

// findBusiestLeader returns the node that leads the most partitions, with those.
func (h *Harness) findBusiestLeader(ctx context.Context) (nodeID uint64, partitions []partition, err error) {
	byLeader := map[uint64][]partition{}
	for _, target := range h.partitions {
		route, err := h.locatePartition(ctx, target)
		if err != nil {
			return 0, nil, err
		}
		byLeader[route.LeaderId] = append(byLeader[route.LeaderId], target)
		if len(byLeader[route.LeaderId]) > len(byLeader[nodeID]) {
			nodeID = route.LeaderId
		}
	}
	return nodeID, byLeader[nodeID], nil
}

// saturateProcessors counts elections under saturating payments and spinning threads.
func (h *Harness) saturateProcessors(ctx context.Context, paymentStore store, options FailoverOptions) (*SaturationFigures, error) {
	data, err := h.loadDataSet(ctx, h.partitions, options.AccountCount)
	if err != nil {
		return nil, err
	}
	before, err := h.fetchClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	h.logProgress("saturating %d processors for %v", runtime.NumCPU(), options.SaturationDuration)
	stopSpinners := startSpinners(spinnersPerCPU * runtime.NumCPU())
	load := h.startStandardPayments(ctx, data, paymentStore, workload.RunOptions{Concurrency: saturationConcurrency})
	sleepErr := wait.Sleep(ctx, options.SaturationDuration)
	figures := &SaturationFigures{PaymentFigures: load.stopPayments()}
	stopSpinners()
	after, err := h.fetchClusterStatus(ctx)
	if err := errors.Join(sleepErr, err); err != nil {
		return nil, err
	}
	figures.ElectionCount = after.sumTerms() - before.sumTerms()
	return figures, nil
}

// startSpinners keeps count additional threads busy until stop is called.
func startSpinners(count int) (stop func()) {
	previous := runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
	var isStopped atomic.Bool
	var group sync.WaitGroup
	for range count {
		group.Go(func() {
			for !isStopped.Load() {
				continue
			}
		})
	}
	return func() {
		isStopped.Store(true)
		group.Wait()
		runtime.GOMAXPROCS(previous)
	}
}
