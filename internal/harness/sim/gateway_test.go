package sim

import (
	"io"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/gateway/gatewaytest"
	"github.com/handoffdb/handoffdb/internal/harness/history"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// runGatewaySeed is runSeed with workers that use gateways.
func runGatewaySeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &randomRun{injector: &injector{cluster: c}, hasShortRetention: c.drawBool(0.15), stressesMembership: c.drawBool(0.25)}
		r.drawWorkload()
		r.startNodes(r.drawClusterConfig())
		r.connectClients()
		for index := range r.workloadConfig.WorkerCount {
			gateways := r.startGateways(r.workloadHosts[index%len(r.workloadHosts)])
			r.workload.UseGateways(index, func() gatewayapi.GatewayClient { return drawElement(r.scheduler, gateways...) })
		}
		r.runWorkloadUnderFaults()
		r.checkResults()
		r.counters["history_gateway_committed"] += uint64(history.Check(r.workload.GetHistory()).GatewayCommittedCount)
	})
}

// startGateways returns two gateways, each with its own routes. They run on the host
// of their caller, whose task executes their calls.
func (r *randomRun) startGateways(h *host) (gateways []gatewayapi.GatewayClient) {
	r.requireSuccess("connect", r.waitForTask("the gateways", h.startTask(func() error {
		for range 2 {
			gateways = append(gateways, gatewaytest.NewClient(h.connectClient(r.getClientConfig())))
		}
		return nil
	})))
	return gateways
}

func TestGatewaySeeds(t *testing.T) {
	runSeeds(t, runGatewaySeed, *seedCount, []string{"history_gateway_committed", "duplicate_commits", "completed_split", "takeovers_unplanned"})
}

func TestTokenIsValidAlthoughDeposedLeaderReportsOldRange(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		stale := s.control.connectClient(s.getClientConfig())
		s.requireValue(stale, firstKey, "")
		deposed := s.getMachine(1).process
		deposed.isPaused = true
		_, err := s.admin.SplitPartition(s.newContext(), []byte("f"))
		s.requireSuccess("split", err)
		_, token, err := s.store.BeginDetached(s.newContext(), firstKey, nil)
		s.requireSuccess("begin", err)
		write := &api.Statement{Mutations: []*api.Mutation{{Key: firstKey, Value: []byte("new")}}}
		_, token, err = s.store.ExecuteDetached(s.newContext(), token, write)
		s.requireSuccess("write", err)

		// Node 1 still serves, until it hears of its successor.
		news := s.network.addFilter(true, func(p *packet) bool {
			_, isFromPeer := p.message.(*peerpb.PeerMessage)
			return isFromPeer && p.to == 1
		})
		deposed.deferred = nil
		deposed.resumeExecution()
		s.requireSuccess("commit", stale.CommitDetached(s.newContext(), token))
		s.network.removeFilter(news)
		s.getMachine(1).crashProcess(crashKill)
		s.requireValue(s.store, firstKey, "new")
	})
}
