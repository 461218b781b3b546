package seeds

import (
	"io"
	"testing"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/gateway/gatewaytest"
	"github.com/handoffdb/handoffdb/internal/harness/history"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runGatewaySeed is RunSeed with workers that use gateways.
func runGatewaySeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, HasShortRetention: c.DrawBool(0.15), StressesMembership: c.DrawBool(0.25)}
		r.DrawWorkload()
		r.StartNodes(r.DrawClusterConfig())
		r.ConnectClients()
		for index := range r.WorkloadConfig.WorkerCount {
			gateways := startGateways(r, r.WorkloadHosts[index%len(r.WorkloadHosts)])
			r.Workload.UseGateways(index, func() gatewayapi.GatewayClient { return sim.DrawElement(r.Scheduler, gateways...) })
		}
		r.RunWorkloadUnderFaults()
		r.CheckResults()
		r.Counters["history_gateway_committed"] += uint64(history.Check(r.Workload.GetHistory()).GatewayCommittedCount)
	})
}

// startGateways returns two gateways, each with its own routes. They run on the host
// of their caller, whose task executes their calls.
func startGateways(r *sim.RandomRun, h *sim.Host) (gateways []gatewayapi.GatewayClient) {
	r.RequireSuccess("connect", r.WaitForTask("the gateways", h.StartTask(func() error {
		for range 2 {
			gateways = append(gateways, gatewaytest.NewClient(h.ConnectClient(r.GetClientConfig())))
		}
		return nil
	})))
	return gateways
}

func TestGatewaySeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runGatewaySeed, *sim.SeedCount, []string{"history_gateway_committed", "duplicate_commits", "completed_split", "takeovers_unplanned"})
}
