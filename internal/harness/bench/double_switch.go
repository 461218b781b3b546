package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// DoubleSwitchOptions configures RunDoubleSwitch.
type DoubleSwitchOptions struct {
	BackgroundOptions
	ClientCount int
	// NoBackoffFraction is the share of clients that retry without delay.
	NoBackoffFraction float64
	// Gaps holds, for each round, the time between the starts of the two switches.
	Gaps []time.Duration
	// CommitSpread is how long commits keep arriving after the second switch starts.
	CommitSpread time.Duration
	// KillsLeader replaces the second switch with the kill of that leader.
	KillsLeader bool
}

// Validate reports contradictory options.
func (o DoubleSwitchOptions) Validate() error {
	if o.NoBackoffFraction > 1 {
		return fmt.Errorf("no-backoff fraction is %g, expected 0 to 1", o.NoBackoffFraction)
	}
	if len(o.Gaps) == 0 || slices.Min(o.Gaps) < 0 {
		return fmt.Errorf("gaps are %v, expected one or more durations of at least 0", o.Gaps)
	}
	return nil
}

// DoubleSwitchRound describes the clients' payments in one round.
type DoubleSwitchRound struct {
	GapMilliseconds float64 `json:"gap_ms"`
	OpenFigures
	PaymentFigures
}

// DoubleSwitchReport is the result of RunDoubleSwitch.
type DoubleSwitchReport struct {
	Summary
	SwitchFigures
	OpenFigures
	Rounds     []DoubleSwitchRound `json:"rounds"`
	Background PaymentFigures      `json:"background"`
}

// doubleSwitch is the state of one RunDoubleSwitch.
type doubleSwitch struct {
	*Harness
	options DoubleSwitchOptions
	// data spans the two partitions that switch.
	data   *dataSet
	stream *workload.Stream
	store  store
}

// RunDoubleSwitch switches both partitions of open payments while their clients,
// each with its own stale route cache, commit.
func RunDoubleSwitch(ctx context.Context, h *Harness, options DoubleSwitchOptions) (*DoubleSwitchReport, error) {
	if options.KillsLeader && h.processes == nil {
		return nil, fmt.Errorf("kill: %w", errRemoteCluster)
	}
	if err := h.requirePartitions(2); err != nil {
		return nil, err
	}
	data, err := h.loadDataSet(ctx, h.partitions[:2], 2*(options.ClientCount+2))
	if err != nil {
		return nil, err
	}
	d := &doubleSwitch{Harness: h, options: options, data: data, stream: data.addStream(workload.NewSpecification(workload.PatternDisjoint, 1))}
	if err := d.connectClients(ctx); err != nil {
		return nil, err
	}
	background, err := h.startBackground(ctx, h.partitions, options.BackgroundOptions, rebuildDisabled)
	if err != nil {
		return nil, err
	}
	report := &DoubleSwitchReport{}
	for _, gap := range options.Gaps {
		round, err := d.runRound(ctx, gap)
		if err != nil {
			return nil, fmt.Errorf("round with gap %v: %w", gap, err)
		}
		h.logProgress("gap %v: %d of %d survived, slowest commit %.1f ms", gap, round.Survived, round.OpenTransactions, round.Latency.Max)
		report.Rounds = append(report.Rounds, round)
		report.addFigures(round.OpenFigures)
	}
	report.Background = background.stopPayments()
	report.Summary, report.SwitchFigures = h.finishMeasurement()
	h.verifyDataSets(ctx, &report.Summary)
	return report, nil
}

func (d *doubleSwitch) connectClients(ctx context.Context) error {
	d.logProgress("connecting %d clients", d.options.ClientCount)
	for index := range d.options.ClientCount {
		// Clients commit in index order, so the two kinds are interleaved.
		clientCtx := ctx
		if int(float64(index+1)*d.options.NoBackoffFraction) > int(float64(index)*d.options.NoBackoffFraction) {
			clientCtx = platform.NewContext(ctx, &noBackoffPlatform{Platform: platform.FromContext(ctx)})
		}
		database, err := d.connectMeasuredClient(clientCtx, rebuildDisabled)
		if err != nil {
			return fmt.Errorf("connect client %d: %w", index, err)
		}
		d.store.clients = append(d.store.clients, database)
	}
	return nil
}

// runRound opens one payment per client, which also caches both current
// leaders. Each partition is the home of half of the payments.
func (d *doubleSwitch) runRound(ctx context.Context, gap time.Duration) (DoubleSwitchRound, error) {
	payments, err := openPayments(ctx, d.stream, d.store, len(d.store.clients))
	if err != nil {
		return DoubleSwitchRound{}, err
	}
	first, second := d.data.partitions[0], d.data.partitions[1]
	var killedID uint64
	if d.options.KillsLeader {
		if killedID, err = d.prepareKill(ctx, first, second); err != nil {
			return DoubleSwitchRound{}, err
		}
	}

	schedule, commits := commitSchedule{startTime: time.Now(), duration: gap + d.options.CommitSpread}, newRecorder()
	var events errgroup.Group
	events.Go(func() error { return d.switchLeader(ctx, first, nil) })
	events.Go(func() error {
		if err := wait.SleepUntil(ctx, schedule.startTime.Add(gap)); err != nil {
			return err
		}
		if d.options.KillsLeader {
			return d.injectFault(FaultKill, killedID)
		}
		return d.switchLeader(ctx, second, nil)
	})
	round := DoubleSwitchRound{GapMilliseconds: convertToMilliseconds(gap)}
	round.OpenFigures = d.commitPayments(ctx, d.data, d.stream, payments, schedule, commits)
	round.PaymentFigures = commits.getFigures()
	if err := events.Wait(); err != nil {
		return round, err
	}
	return round, d.healFault(ctx)
}

// prepareKill returns the leader of second, after ensuring that it is not the
// node that first switches to. That switch could never complete.
func (d *doubleSwitch) prepareKill(ctx context.Context, first, second partition) (nodeID uint64, err error) {
	firstRoute, firstErr := d.locatePartition(ctx, first)
	secondRoute, secondErr := d.locatePartition(ctx, second)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return 0, err
	}
	if secondRoute.LeaderId != getNextVoter(firstRoute) {
		return secondRoute.LeaderId, nil
	}
	return getNextVoter(secondRoute), d.transferToNextVoter(ctx, second, secondRoute)
}
