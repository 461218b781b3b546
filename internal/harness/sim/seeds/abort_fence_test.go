package seeds

import (
	"io"
	"testing"
	"time"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

var plantedAbortFenceBugs = []plantedBug{
	{"a context behind the abort fence", "txn/statement.go", []replacement{{"if m.partition.Outcomes.PrecedesAbortFence(c.ID) {", "if false {"}}},
}

// runAbortFenceSeed is RunSeed with some workers that use gateways, with disks that are all full at
// times, and with an abort fence that follows the clock closely.
func runAbortFenceSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, HasShortRetention: c.DrawBool(0.15)}
		c.DropsReplayedCommits = true
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		config.Settings.AbortFenceDelay, config.Settings.FencedAbortCount = r.DrawDuration(time.Millisecond, 100*time.Millisecond), uint64(r.DrawInt(0, 2))
		r.StartNodes(config)
		r.ConnectClients()
		for index := range r.DrawInt(0, r.WorkloadConfig.WorkerCount) {
			gateways := startGateways(r, r.WorkloadHosts[index%len(r.WorkloadHosts)])
			r.Workload.UseGateways(index, func() gatewayapi.GatewayClient { return sim.DrawElement(r.Scheduler, gateways...) })
		}
		var delay time.Duration
		for _, isFull := range []bool{true, false, true, false} {
			delay += r.DrawDuration(100*time.Millisecond, time.Second)
			r.SchedulePending(delay, func() {
				for _, m := range r.Machines {
					m.Disk.IsFull, m.Disk.HasReserve = isFull, seed%2 == 0
				}
			})
		}
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func TestAbortFenceSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runAbortFenceSeed, *sim.SeedCount/4, []string{"history_committed", "takeovers_unplanned"})
}
