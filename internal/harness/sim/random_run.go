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

// randomRun is the scenario of one seed: a random cluster runs a random workload
// under a random subset of the faults.
type randomRun struct {
	*injector
	workloadConfig history.Config
	workload       *history.Workload
	// hasOnlyPlannedSwitches excludes everything that may lose a context.
	hasOnlyPlannedSwitches bool
	// stressesMembership combines frequent demotions, moves, splits and snapshots
	// with damaged disks, which a uniform draw seldom does.
	stressesMembership bool
	hasShortRetention  bool
	hasSmallBuffer     bool
	clients            []*client.Client
}

// runSeed runs the random scenario of seed. trace may be nil.
func runSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &randomRun{
			injector:               &injector{cluster: c},
			hasOnlyPlannedSwitches: c.drawBool(0.15),
			hasShortRetention:      c.drawBool(0.15),
			hasSmallBuffer:         c.drawBool(0.1),
		}
		r.stressesMembership = !r.hasOnlyPlannedSwitches && c.drawBool(0.25)
		if seed%4 == 0 {
			c.probeMissChance = 0.3
		}
		r.drawWorkload()
		r.startNodes(r.drawClusterConfig())
		r.connectClients()
		r.runWorkloadUnderFaults()
		r.checkResults()
	})
}

func (r *randomRun) drawWorkload() {
	r.workloadConfig = history.Config{
		Seed:               r.random.Uint64(),
		WorkerCount:        r.drawInt(2, 8),
		Prefixes:           []string{"x/", "y/"}[:drawElement(r.scheduler, 1, 1, 2)],
		ThinkTime:          drawElement(r.scheduler, 10*time.Millisecond, 100*time.Millisecond, time.Second),
		TransactionTimeout: drawElement(r.scheduler, 500*time.Millisecond, 3*time.Second, 15*time.Second),
		LargeWriteBytes:    1200,
	}
	r.workload = history.NewWorkload(r.workloadConfig)
	r.writeTrace("workload %+v", r.workloadConfig)
}

func (r *randomRun) drawClusterConfig() clusterConfig {
	const maxSplitKeyCount = 100
	r.operator.splitKeys = r.workloadConfig.ListSplitKeys(maxSplitKeyCount)
	var splitKeys []string
	for range r.drawInt(0, 4) {
		splitKeys = append(splitKeys, string(drawElement(r.scheduler, r.operator.splitKeys...)))
	}
	slices.Sort(splitKeys)
	splitKeys = slices.Compact(splitKeys)
	return clusterConfig{
		nodeCount:      drawElement(r.scheduler, 3, 3, 4, 5),
		loopCount:      r.drawInt(1, 2),
		splitKeys:      splitKeys,
		settings:       r.drawSettings(),
		networkLatency: drawElement(r.scheduler, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		diskLatency:    drawElement(r.scheduler, 100*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		cpuSlowdown:    drawElement(r.scheduler, 0, 1, 30),
	}
}

// drawSettings lowers some thresholds, so that a small workload crosses them.
func (r *randomRun) drawSettings() partition.Settings {
	settings := partition.DefaultSettings()
	lowerThreshold := func(threshold *int, low, high int) {
		if r.drawBool(0.6) {
			*threshold = r.drawInt(low, high)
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
	if r.drawBool(0.6) {
		settings.CheckpointBytes = uint64(r.drawInt(500, 10000))
	}
	if r.drawBool(0.2) {
		settings.NodeLogBytes = r.drawInt(2000, 10000)
	}
	// Without a retained log, or with a small one, a lagging replica needs a snapshot.
	settings.RetainedLogBytes = drawElement(r.scheduler, 0, int64(r.drawInt(1000, 20000)), settings.RetainedLogBytes)
	settings.DrainWindow = drawElement(r.scheduler, 0, settings.DrainWindow, 20*time.Millisecond)
	settings.DeadTimeout = drawElement(r.scheduler, 300*time.Millisecond, time.Second, settings.DeadTimeout)
	if r.stressesMembership {
		settings.DeadTimeout, settings.ReplicaLogBytes = r.drawDuration(time.Millisecond, 200*time.Millisecond), r.drawInt(200, 4000)
	}
	if r.hasSmallBuffer {
		settings.BufferBytes = r.drawInt(7000, 12000)
	}
	if r.hasShortRetention {
		settings.Retention = r.drawDuration(2*time.Second, 6*time.Second)
	}
	return settings
}

func (r *randomRun) connectClients() {
	r.operator.host = r.addHost()
	r.requireSuccess("connect", r.waitForTask("the connection", r.operator.host.startTask(func() error {
		r.operator.admin = r.operator.host.connectAdmin()
		return nil
	})))
	for range r.drawInt(1, min(r.workloadConfig.WorkerCount, 4)) {
		h, config := r.addHost(), r.getClientConfig()
		config.DisableRebuild = r.hasOnlyPlannedSwitches || r.drawBool(0.2)
		r.requireSuccess("connect", r.waitForTask("the connection", h.startTask(func() error {
			r.clients = append(r.clients, h.connectClient(config))
			return nil
		})))
		r.workloadHosts = append(r.workloadHosts, h)
	}
}

// drawFaults selects the faults of the seed, and starts the continuous ones.
func (r *randomRun) drawFaults() {
	if r.hasOnlyPlannedSwitches {
		r.counters["seeds_with_only_planned_switches"]++
		r.faults = plannedSwitches
		return
	}
	probability := drawElement(r.scheduler, 0.1, 0.25, 0.5)
	for len(r.faults) == 0 {
		for _, candidate := range slices.Concat(unplannedFaults, plannedSwitches, plannedSwitches, placementChanges, placementChanges) {
			if r.drawBool(probability) {
				r.faults = append(r.faults, candidate)
			}
		}
	}
	if r.stressesMembership {
		r.faults = slices.Concat(r.faults, placementChanges, placementChanges,
			[]fault{(*injector).killNode, (*injector).isolateNode, (*injector).wipeDisk, (*injector).rollBackDisk, (*injector).switchRepeatedly})
	}
	drawProbability := func(probabilities ...float64) float64 {
		if r.drawBool(0.35) {
			return drawElement(r.scheduler, probabilities...)
		}
		return 0
	}
	r.network.faults = networkFaults{
		loss:        drawProbability(0.001, 0.005, 0.03),
		duplication: drawProbability(0.01, 0.05, 0.2),
		reordering:  drawProbability(0.01, 0.05, 0.2),
		delay:       drawProbability(0.001, 0.005, 0.02),
		maxDelay:    drawElement(r.scheduler, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second),
	}
	r.writeTrace("network faults %+v", r.network.faults)
	if maxSkew := 500 * time.Millisecond; r.drawBool(0.5) {
		r.counters["fault_clock_skew"]++
		for _, m := range r.machines {
			m.clockOffset = r.drawDuration(-maxSkew, maxSkew)
		}
		for _, h := range r.workloadHosts {
			h.clockOffset = r.drawDuration(-maxSkew, maxSkew)
		}
	}
}

// runWorkloadUnderFaults returns after all faults and workers have ended.
func (r *randomRun) runWorkloadUnderFaults() {
	duration := drawElement(r.scheduler, 500*time.Millisecond, 2*time.Second, 4*time.Second, 8*time.Second)
	r.endTime = r.now + duration
	r.drawFaults()
	faultCount, steps := r.drawInt(3, 30), allSteps
	if r.stressesMembership {
		faultCount, steps = 2*faultCount, membershipSteps
	}
	r.startInjection(duration/time.Duration(faultCount), drawElement(r.scheduler, 0.2, 0.5, 0.8), steps)
	var workers []*future
	for index := range r.workloadConfig.WorkerCount {
		workers = append(workers, r.startWorker(index, duration))
	}
	r.sleepFor(duration)
	r.network.faults = networkFaults{}
	r.waitUntil("all faults end", func() error {
		if r.pendingCount > 0 {
			return fmt.Errorf("%d faults or operations remain", r.pendingCount)
		}
		return nil
	})
	r.waitUntil("all drains end", func() error {
		_, err := r.callNodes(r.listOtherNodes(0), &api.Request{Body: &api.Request_Drain{Drain: &api.Drain{}}})
		return err
	})
	r.writeTrace("all faults have ended")
	for index, worker := range workers {
		r.requireSuccess("run a worker", r.waitForTask(fmt.Sprintf("worker %d", index), worker))
	}
}

// startWorker spreads the worker's steps over duration. All workers run their
// steps in the same bursts, so that transactions overlap.
func (r *randomRun) startWorker(index int, duration time.Duration) *future {
	const burstCount = 8
	h, store := r.workloadHosts[index%len(r.clients)], r.clients[index%len(r.clients)]
	burstInterval := duration / burstCount
	return h.startTask(func() error {
		for r.now < r.endTime && h.ctx.Err() == nil {
			for range meanStepCount / burstCount / r.workloadConfig.WorkerCount {
				if r.now < r.endTime && h.ctx.Err() == nil {
					r.workload.RunStep(h.ctx, index, store)
				}
			}
			_ = h.Sleep(h.ctx, burstInterval-r.now%burstInterval) // The loop tests h.ctx.
		}
		if h.ctx.Err() != nil {
			return store.Close()
		}
		return nil
	})
}

func (r *randomRun) checkResults() {
	r.waitUntilHealthy()
	store := r.clients[len(r.clients)-1]
	h := r.workloadHosts[len(r.workloadHosts)-1]
	r.requireSuccess("read the final state", r.waitForTask("the final read", h.startTask(func() error {
		return r.workload.Finish(h.ctx, store)
	})))
	r.waitUntilConverged()

	recorded := r.workload.GetHistory()
	if r.hasShortRetention {
		r.resolveExpiredOutcomes(recorded)
	}
	recorded.HasStrictSnapshots = r.machines[0].config.GetFormats().Max == api.LatestFormatVersion
	report := history.Check(recorded)
	r.traceHistory(recorded)
	r.requireSuccess("check the history", report.Err())
	r.counters["history_committed"] += uint64(report.CommittedCount)
	r.counters["history_aborted"] += uint64(report.AbortedCount)
	r.counters["history_unknown_outcomes"] += uint64(report.UnknownCount)
	for _, c := range r.clients {
		statistics := c.GetStatistics()
		r.counters["client_rebuilds"] += statistics.Rebuilds
		for cause, count := range statistics.Aborts {
			r.counters["client_aborts_"+cause] += count
		}
	}
	if r.hasOnlyPlannedSwitches {
		lossCount := r.counters["client_aborts_context_lost"]
		r.require(lossCount == 0, "%d transactions lost their context in planned switches, expected 0", lossCount)
	}
}
