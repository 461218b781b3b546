package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/history"
	"github.com/handoffdb/handoffdb/internal/partition"
)

// meanStepCount is about how many workload steps a seed runs. It determines the
// cost of a seed.
const meanStepCount = 200

// RandomRun is the scenario of one seed: a random cluster runs a random workload
// under a random subset of the faults.
type RandomRun struct {
	*Injector
	WorkloadConfig history.Config
	Workload       *history.Workload
	// HasOnlyPlannedSwitches excludes everything that may lose a context.
	HasOnlyPlannedSwitches bool
	// StressesMembership combines frequent demotions, moves, splits and snapshots
	// with damaged disks, which a uniform draw seldom does.
	StressesMembership bool
	HasShortRetention  bool
	hasSmallBuffer     bool
	Clients            []*client.Client
}

// RunSeed runs the random scenario of seed. trace may be nil.
func RunSeed(seed uint64, trace io.Writer) Result {
	return RunScenario(seed, trace, func(c *Cluster) {
		r := &RandomRun{
			Injector:               &Injector{Cluster: c},
			HasOnlyPlannedSwitches: c.DrawBool(0.15),
			HasShortRetention:      c.DrawBool(0.15),
			hasSmallBuffer:         c.DrawBool(0.1),
		}
		r.StressesMembership = !r.HasOnlyPlannedSwitches && c.DrawBool(0.25)
		if seed%4 == 0 {
			c.probeMissChance = 0.3
		}
		r.DrawWorkload()
		r.StartNodes(r.DrawClusterConfig())
		r.ConnectClients()
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func (r *RandomRun) DrawWorkload() {
	r.WorkloadConfig = history.Config{
		Seed:               r.Random.Uint64(),
		WorkerCount:        r.DrawInt(2, 8),
		Prefixes:           []string{"x/", "y/"}[:DrawElement(r.Scheduler, 1, 1, 2)],
		ThinkTime:          DrawElement(r.Scheduler, 10*time.Millisecond, 100*time.Millisecond, time.Second),
		TransactionTimeout: DrawElement(r.Scheduler, 500*time.Millisecond, 3*time.Second, 15*time.Second),
		LargeWriteBytes:    1200,
	}
	r.Workload = history.NewWorkload(r.WorkloadConfig)
	r.writeTrace("workload %+v", r.WorkloadConfig)
}

func (r *RandomRun) DrawClusterConfig() ClusterConfig {
	const maxSplitKeyCount = 100
	r.Operator.SplitKeys = r.WorkloadConfig.ListSplitKeys(maxSplitKeyCount)
	var splitKeys []string
	for range r.DrawInt(0, 4) {
		splitKeys = append(splitKeys, string(DrawElement(r.Scheduler, r.Operator.SplitKeys...)))
	}
	slices.Sort(splitKeys)
	splitKeys = slices.Compact(splitKeys)
	return ClusterConfig{
		NodeCount:      DrawElement(r.Scheduler, 3, 3, 4, 5),
		LoopCount:      r.DrawInt(1, 2),
		SplitKeys:      splitKeys,
		Settings:       r.drawSettings(),
		NetworkLatency: DrawElement(r.Scheduler, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		DiskLatency:    DrawElement(r.Scheduler, 100*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		CPUSlowdown:    DrawElement(r.Scheduler, 0, 1, 30),
	}
}

// drawSettings lowers some thresholds, so that a small workload crosses them.
func (r *RandomRun) drawSettings() partition.Settings {
	settings := partition.DefaultSettings()
	lowerThreshold := func(threshold *int, low, high int) {
		if r.DrawBool(0.6) {
			*threshold = r.DrawInt(low, high)
		}
	}
	lowerThreshold(&settings.SpillBytes, 1, 400)
	lowerThreshold(&settings.EscalationBytes, 64, 400)
	lowerThreshold(&settings.BulkBytes, 1, 1000)
	lowerThreshold(&settings.StepBytes, 1, 2000)
	lowerThreshold(&settings.PeerWindowBytes, 500, 20000)
	lowerThreshold(&settings.CleanupCount, 1, 8)
	lowerThreshold(&settings.BusyProposalCount, 1, 3)
	lowerThreshold(&settings.MinPermitCount, 1, 3)
	lowerThreshold(&settings.WriteBufferBytes, 1, 2000)
	lowerThreshold(&settings.ReplicaLogBytes, 200, 4000)
	if r.DrawBool(0.6) {
		settings.CheckpointBytes = uint64(r.DrawInt(500, 10000))
	}
	if r.DrawBool(0.2) {
		settings.NodeLogBytes = r.DrawInt(2000, 10000)
	}
	// Without a retained log, or with a small one, a lagging replica needs a snapshot.
	settings.RetainedLogBytes = DrawElement(r.Scheduler, 0, int64(r.DrawInt(1000, 20000)), settings.RetainedLogBytes)
	settings.DrainWindow = DrawElement(r.Scheduler, 0, settings.DrainWindow, 20*time.Millisecond)
	settings.DeadTimeout = DrawElement(r.Scheduler, 300*time.Millisecond, time.Second, settings.DeadTimeout)
	if r.StressesMembership {
		settings.DeadTimeout, settings.ReplicaLogBytes = r.DrawDuration(time.Millisecond, 200*time.Millisecond), r.DrawInt(200, 4000)
	}
	if r.hasSmallBuffer {
		settings.BufferBytes = r.DrawInt(7000, 12000)
	}
	if r.HasShortRetention {
		settings.Retention = r.DrawDuration(2*time.Second, 6*time.Second)
	}
	return settings
}

func (r *RandomRun) ConnectClients() {
	r.Operator.Host = r.AddHost()
	r.RequireSuccess("connect", r.WaitForTask("the connection", r.Operator.Host.StartTask(func() error {
		r.Operator.Admin = r.Operator.Host.ConnectAdmin()
		return nil
	})))
	for range r.DrawInt(1, min(r.WorkloadConfig.WorkerCount, 4)) {
		h, config := r.AddHost(), r.GetClientConfig()
		config.DisableRebuild = r.HasOnlyPlannedSwitches || r.DrawBool(0.2)
		r.RequireSuccess("connect", r.WaitForTask("the connection", h.StartTask(func() error {
			r.Clients = append(r.Clients, h.ConnectClient(config))
			return nil
		})))
		r.WorkloadHosts = append(r.WorkloadHosts, h)
	}
}

// drawFaults selects the faults of the seed, and starts the continuous ones.
func (r *RandomRun) drawFaults() {
	if r.HasOnlyPlannedSwitches {
		r.Counters["seeds_with_only_planned_switches"]++
		r.Faults = plannedSwitches
		return
	}
	probability := DrawElement(r.Scheduler, 0.1, 0.25, 0.5)
	for len(r.Faults) == 0 {
		for _, candidate := range slices.Concat(unplannedFaults, plannedSwitches, plannedSwitches, PlacementChanges, PlacementChanges) {
			if r.DrawBool(probability) {
				r.Faults = append(r.Faults, candidate)
			}
		}
	}
	if r.StressesMembership {
		r.Faults = slices.Concat(r.Faults, PlacementChanges, PlacementChanges,
			[]Fault{(*Injector).KillNode, (*Injector).IsolateNode, (*Injector).WipeDisk, (*Injector).RollBackDisk, (*Injector).SwitchRepeatedly})
	}
	drawProbability := func(probabilities ...float64) float64 {
		if r.DrawBool(0.35) {
			return DrawElement(r.Scheduler, probabilities...)
		}
		return 0
	}
	r.Network.Faults = NetworkFaults{
		loss:        drawProbability(0.001, 0.005, 0.03),
		Duplication: drawProbability(0.01, 0.05, 0.2),
		Reordering:  drawProbability(0.01, 0.05, 0.2),
		delay:       drawProbability(0.001, 0.005, 0.02),
		MaxDelay:    DrawElement(r.Scheduler, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second),
	}
	r.writeTrace("network faults %+v", r.Network.Faults)
	if maxSkew := 500 * time.Millisecond; r.DrawBool(0.5) {
		r.Counters["fault_clock_skew"]++
		for _, m := range r.Machines {
			m.ClockOffset = r.DrawDuration(-maxSkew, maxSkew)
		}
		for _, h := range r.WorkloadHosts {
			h.ClockOffset = r.DrawDuration(-maxSkew, maxSkew)
		}
	}
}

// RunWorkloadUnderFaults returns after all faults and workers have ended.
func (r *RandomRun) RunWorkloadUnderFaults() {
	duration := DrawElement(r.Scheduler, 500*time.Millisecond, 2*time.Second, 4*time.Second, 8*time.Second)
	r.EndTime = r.Now + duration
	r.drawFaults()
	faultCount, steps := r.DrawInt(3, 30), AllSteps
	if r.StressesMembership {
		faultCount, steps = 2*faultCount, membershipSteps
	}
	r.startInjection(duration/time.Duration(faultCount), DrawElement(r.Scheduler, 0.2, 0.5, 0.8), steps)
	var workers []*Future
	for index := range r.WorkloadConfig.WorkerCount {
		workers = append(workers, r.startWorker(index, duration))
	}
	r.SleepFor(duration)
	r.Network.Faults = NetworkFaults{}
	r.WaitUntil("all faults end", func() error {
		if r.PendingCount > 0 {
			return fmt.Errorf("%d faults or operations remain", r.PendingCount)
		}
		return nil
	})
	r.WaitUntil("all drains end", func() error {
		_, err := r.CallNodes(r.ListOtherNodes(0), &api.Request{Body: &api.Request_Drain{Drain: &api.Drain{}}})
		return err
	})
	r.writeTrace("all faults have ended")
	for index, worker := range workers {
		r.RequireSuccess("run a worker", r.WaitForTask(fmt.Sprintf("worker %d", index), worker))
	}
}

// startWorker spreads the worker's steps over duration. All workers run their
// steps in the same bursts, so that transactions overlap.
func (r *RandomRun) startWorker(index int, duration time.Duration) *Future {
	const burstCount = 8
	h, store := r.WorkloadHosts[index%len(r.Clients)], r.Clients[index%len(r.Clients)]
	burstInterval := duration / burstCount
	return h.StartTask(func() error {
		for r.Now < r.EndTime && h.Ctx.Err() == nil {
			for range meanStepCount / burstCount / r.WorkloadConfig.WorkerCount {
				if r.Now < r.EndTime && h.Ctx.Err() == nil {
					r.Workload.RunStep(h.Ctx, index, store)
				}
			}
			_ = h.Sleep(h.Ctx, burstInterval-r.Now%burstInterval) // The loop tests h.ctx.
		}
		if h.Ctx.Err() != nil {
			return store.Close()
		}
		return nil
	})
}

func (r *RandomRun) CheckResults() {
	r.WaitUntilHealthy()
	store := r.Clients[len(r.Clients)-1]
	h := r.WorkloadHosts[len(r.WorkloadHosts)-1]
	r.RequireSuccess("read the final state", r.WaitForTask("the final read", h.StartTask(func() error {
		return r.Workload.Finish(h.Ctx, store)
	})))
	r.WaitUntilConverged()

	recorded := r.Workload.GetHistory()
	if r.HasShortRetention {
		r.resolveExpiredOutcomes(recorded)
	}
	recorded.HasStrictSnapshots = true
	report := history.Check(recorded)
	r.traceHistory(recorded)
	r.RequireSuccess("check the history", report.Err())
	r.Counters["history_committed"] += uint64(report.CommittedCount)
	r.Counters["history_aborted"] += uint64(report.AbortedCount)
	r.Counters["history_unknown_outcomes"] += uint64(report.UnknownCount)
	for _, c := range r.Clients {
		statistics := c.GetStatistics()
		r.Counters["client_rebuilds"] += statistics.Rebuilds
		for cause, count := range statistics.Aborts {
			r.Counters["client_aborts_"+cause] += count
		}
	}
	if r.HasOnlyPlannedSwitches {
		lossCount := r.Counters["client_aborts_context_lost"]
		r.Require(lossCount == 0, "%d transactions lost their context in planned switches, expected 0", lossCount)
	}
}
