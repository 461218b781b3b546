package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// The modes of RunStorm.
const (
	// StormAfter commits once the node is drained and stopped.
	StormAfter = "after"
	// StormRace starts the commits together with the drain.
	StormRace = "race"
	// StormSigterm is StormRace with a drain that SIGTERM starts.
	StormSigterm = "sigterm"
)

// StormOptions configures RunStorm.
type StormOptions struct {
	BackgroundOptions
	Mode             string
	LeaderCount      int
	TransactionCount int
	// WriteBytes is the size of the values that each open transaction writes.
	WriteBytes int
	// CommitRate is in commits per second.
	CommitRate float64
	// ProbeDelay keeps the probers of all partitions from saturating the nodes.
	ProbeDelay time.Duration
	// IdleTime separates the opening of the last transaction from the drain. It may be 0.
	IdleTime time.Duration
	// StatementInterval is the time between the writes of each open transaction, or 0 for none.
	// It is lengthened until the writes take at most MaxStatementLoad of the node's capacity.
	StatementInterval time.Duration
	MaxStatementLoad  float64
	// DrainCount drains start DrainInterval apart, which may be 0. Only the last stops the node.
	DrainCount    int
	DrainInterval time.Duration
}

// Validate reports contradictory options.
func (o StormOptions) Validate() error {
	if minimum := 2*workload.AccountBytes + workload.LedgerBytes; o.WriteBytes < minimum {
		return fmt.Errorf("write size is %d bytes, expected at least the %d of a standard payment", o.WriteBytes, minimum)
	}
	return checkChoices("mode", []string{o.Mode}, []string{StormAfter, StormRace, StormSigterm})
}

// StormReport is the result of RunStorm.
type StormReport struct {
	Summary
	SwitchFigures
	OpenFigures
	// DrainMilliseconds is that of the longest drain.
	DrainMilliseconds float64 `json:"drain_ms"`
	// DrainSpanMilliseconds runs from the start of the first drain to the end of the last.
	DrainSpanMilliseconds float64           `json:"drain_span_ms"`
	Statements            *StatementFigures `json:"statements,omitempty"`
	// NodeStopped is false on a cluster whose processes are not local.
	NodeStopped                 bool           `json:"node_stopped"`
	UnmovedPartitionCount       int            `json:"unmoved_partition_count"`
	UnmovedPauseMaxMilliseconds float64        `json:"unmoved_pause_max_ms"`
	OpenCommits                 PaymentFigures `json:"open_commits"`
	Background                  PaymentFigures `json:"background"`
}

// storm is the state of one RunStorm.
type storm struct {
	*Harness
	options        StormOptions
	report         StormReport
	nodeID         uint64
	moved, unmoved []partition
}

// RunStorm drains and stops a node whose partitions hold many open transactions.
func RunStorm(ctx context.Context, h *Harness, options StormOptions) (*StormReport, error) {
	if options.Mode == StormSigterm && h.processes == nil {
		return nil, fmt.Errorf("mode %s: %w", options.Mode, errRemoteCluster)
	}
	s := &storm{Harness: h, options: options}
	if err := s.assignLeaders(ctx); err != nil {
		return nil, err
	}
	data, err := h.loadDataSet(ctx, s.moved, 2*(options.TransactionCount+len(s.moved)))
	if err != nil {
		return nil, err
	}
	// All setup precedes the transactions, so that the nodes get no unreported time.
	startBackground, err := h.prepareBackground(ctx, slices.Concat(s.moved, s.unmoved), options.BackgroundOptions, rebuildDisabled)
	if err != nil {
		return nil, err
	}
	statementInterval, err := s.planStatements(ctx)
	if err != nil {
		return nil, err
	}
	paymentStore, err := h.connectStore(ctx, rebuildDisabled)
	if err != nil {
		return nil, err
	}
	specification := workload.NewSpecification(workload.PatternDisjoint, StandardCrossPartitionFraction)
	specification.LedgerBytes = options.WriteBytes - 2*workload.AccountBytes
	stream := data.addStream(specification)
	h.logProgress("opening %d transactions on the %d partitions of node %d", options.TransactionCount, len(s.moved), s.nodeID)
	payments, err := openPayments(ctx, stream, paymentStore, options.TransactionCount)
	if err != nil {
		return nil, err
	}
	background, stopStatements := startBackground(), func() {}
	if statementInterval > 0 {
		stopStatements = h.startTask(ctx, func(ctx context.Context) {
			h.runStatements(ctx, data, payments, statementInterval, s.report.Statements)
		})
	}
	if err := wait.Sleep(ctx, options.IdleTime); err != nil {
		return nil, err
	}

	var commits errgroup.Group
	commitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = s.removeNode(ctx, func() {
		h.logProgress("committing at %g/s", options.CommitRate)
		commits.Go(func() error {
			recorder := newRecorder()
			s.report.OpenFigures = h.commitPayments(commitCtx, data, stream, payments, newCommitSchedule(len(payments), options.CommitRate), recorder)
			s.report.OpenCommits = recorder.getFigures()
			return commitCtx.Err()
		})
	})
	if err != nil {
		cancel()
	}
	if err := errors.Join(err, commits.Wait()); err != nil {
		return nil, err
	}
	stopStatements()
	s.report.Background = background.stopPayments()
	s.report.Summary, s.report.SwitchFigures = h.finishMeasurement()
	h.verifyDataSets(ctx, &s.report.Summary)
	s.report.recordVerification(h.verifyStatementRows(ctx, s.moved, payments))
	return &s.report, nil
}

// planStatements returns the time between the statements of one transaction, or 0 for none.
func (s *storm) planStatements(ctx context.Context) (interval time.Duration, err error) {
	if s.options.StatementInterval == 0 {
		return 0, nil
	}
	capacity, err := s.measureStatementCapacity(ctx, s.moved, s.options.CapacityDuration)
	if err != nil {
		return 0, err
	}
	transactionCount := float64(s.options.TransactionCount)
	rate := min(transactionCount/s.options.StatementInterval.Seconds(), s.options.MaxStatementLoad*capacity)
	interval = time.Duration(transactionCount / rate * float64(time.Second))
	s.report.Statements = &StatementFigures{CapacityPerSecond: capacity, OfferedPerSecond: roundFigure(rate), IntervalMilliseconds: convertToMilliseconds(interval)}
	s.logProgress("the capacity is %.0f statements/s; offering %.0f/s", capacity, rate)
	return interval, nil
}

// assignLeaders makes one node lead up to LeaderCount partitions and no
// others. At least one partition is left as a control that does not move.
func (s *storm) assignLeaders(ctx context.Context) error {
	if err := s.requirePartitions(2); err != nil {
		return err
	}
	// The busiest payees and the first periodic switches of a concurrent payments
	// run are in the first partitions, so the storm takes the last.
	for _, target := range slices.Backward(s.partitions) {
		// Another driver's switch of the same partition makes the leader refuse.
		var isMoved bool
		err := waitUntil(ctx, fmt.Sprintf("partition %d has its leader", target.id), slowPollInterval, func(ctx context.Context) (err error) {
			isMoved, err = s.placeLeader(ctx, target)
			return err
		})
		if err != nil {
			return err
		}
		if isMoved {
			s.moved = append(s.moved, target)
		} else if len(s.unmoved) < s.options.LeaderCount {
			// As many controls as moved partitions suffice, on any cluster size.
			s.unmoved = append(s.unmoved, target)
		}
	}
	slices.Reverse(s.moved)
	return nil
}

// placeLeader moves the partition's leader to the storm's node, or away from it
// once that node leads enough partitions.
func (s *storm) placeLeader(ctx context.Context, target partition) (isOnNode bool, err error) {
	if s.nodeID != 0 && !slices.Contains(target.replicas, s.nodeID) {
		return false, nil
	}
	route, err := s.locatePartition(ctx, target)
	if err != nil {
		return false, err
	}
	s.nodeID = cmp.Or(s.nodeID, route.LeaderId)
	switch {
	case route.Partition.HasVoter(s.nodeID) && len(s.moved) < min(s.options.LeaderCount, len(s.partitions)-1):
		return true, s.transferLeader(ctx, target, s.nodeID)
	case route.LeaderId == s.nodeID:
		// If all other voters are drained or degraded, the drain has one more leader to move.
		if err := s.transferToOtherVoter(ctx, target, route); !isRefusedRequest(err) {
			return false, err
		}
	}
	return false, nil
}

// removeNode drains and stops the node under probes, and calls startCommits at
// the point that the mode selects.
func (s *storm) removeNode(ctx context.Context, startCommits func()) error {
	if err := s.checkLeader(ctx, s.moved, s.nodeID); err != nil {
		return fmt.Errorf("leaders moved before the drain: %w", err)
	}
	if !s.isTemporary {
		s.addCleanup(s.restoreNode)
	}
	gaps, err := measureGaps(ctx, slices.Concat(s.moved, s.unmoved), s.probeWithStatement, s.options.ProbeDelay, func() error {
		if s.options.Mode != StormAfter {
			startCommits()
		}
		return s.drainRepeatedly(ctx)
	})
	if err != nil {
		return err
	}
	for _, gap := range gaps[:len(s.moved)] {
		s.switches.pauses.RecordDuration(gap)
	}
	s.report.UnmovedPartitionCount = len(s.unmoved)
	s.report.UnmovedPauseMaxMilliseconds = convertToMilliseconds(slices.Max(gaps[len(s.moved):]))
	if s.options.Mode == StormAfter {
		startCommits()
	}
	return nil
}

// drainRepeatedly performs all drains. Each moves all of the storm's partitions.
func (s *storm) drainRepeatedly(ctx context.Context) error {
	startTime := time.Now()
	for drainNumber := 1; ; drainNumber++ {
		isLast := drainNumber == s.options.DrainCount
		endTime, err := s.measureDrain(ctx, isLast)
		if err != nil || isLast {
			s.report.DrainSpanMilliseconds = convertToMilliseconds(endTime.Sub(startTime))
			return err
		}
		if err := s.returnLeaders(ctx); err != nil {
			return err
		}
		if err := wait.SleepUntil(ctx, startTime.Add(time.Duration(drainNumber)*s.options.DrainInterval)); err != nil {
			return err
		}
	}
}

// returnLeaders undrains the node, and moves all of the storm's partitions to it at once.
func (s *storm) returnLeaders(ctx context.Context) error {
	if err := s.undrainNode(ctx, s.nodeID); err != nil {
		return err
	}
	return s.switches.trackSwitch(s.moved, func() error {
		var transfers errgroup.Group
		for _, target := range s.moved {
			transfers.Go(func() error { return s.transferLeader(ctx, target, s.nodeID) })
		}
		return transfers.Wait()
	})
}

// measureDrain drains the node, and returns when other nodes began to serve all its partitions.
func (s *storm) measureDrain(ctx context.Context, stopsNode bool) (endTime time.Time, err error) {
	s.logProgress("draining node %d", s.nodeID)
	var removal errgroup.Group
	startTime := time.Now()
	err = s.switches.trackSwitch(s.moved, func() error {
		removal.Go(func() error {
			if s.options.Mode != StormSigterm || !stopsNode {
				if err := s.drainNode(ctx, s.nodeID); err != nil || s.processes == nil || !stopsNode {
					return err
				}
			}
			s.report.NodeStopped = true
			return s.processes.Terminate(s.nodeID)
		})
		return s.waitForNewLeaders(ctx, s.moved, s.nodeID)
	})
	endTime = time.Now()
	s.report.DrainMilliseconds = max(s.report.DrainMilliseconds, convertToMilliseconds(endTime.Sub(startTime)))
	return endTime, errors.Join(err, removal.Wait())
}

// restoreNode returns the node to service.
func (s *storm) restoreNode(ctx context.Context) error {
	if s.report.NodeStopped {
		if err := s.processes.Restart(s.nodeID); err != nil {
			return err
		}
	}
	return s.undrainNode(ctx, s.nodeID)
}
