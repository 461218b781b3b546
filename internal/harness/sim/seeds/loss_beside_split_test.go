package seeds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The client resends its commit to the split partition while it awaits the new route. That copy
// says nothing about the recovered partition, whose refusal of the only copy there is definite.
func TestResendToSplitPartitionKeepsRefusalOfRecoveredOneDefinite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		actual := sim.RunScenario(seed, sim.GetTraceWriter(), func(c *sim.Cluster) {
			config := sim.NewScriptConfig()
			config.NodeCount = 6
			s, operations := startScript(c, config), sim.NewIncrements([][]byte{sim.FirstKey, sim.SecondKey})
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			s.TransferLeader(1, 2)
			idleClient := s.Control.ConnectClient(s.GetClientConfig())
			s.RequireSuccess("commit before the loss", idleClient.Apply(s.NewContext(), operations...))
			s.SleepFor(time.Second)
			s.WipeDisks(2, 3)
			s.GetMachine(1).StartProcess()
			s.RequireLossReported(sim.FirstKey)
			s.RecoverPartitions()
			s.SplitPartition([]byte("y"))
			s.WaitUntilConverged()

			held := s.Network.AddFilter(true, func(p *sim.Packet) bool {
				request, _ := p.Message.(*api.Request)
				return request.GetGetRoutes() != nil || request.GetCommit() != nil && request.PartitionId == 1
			})
			commit := s.Control.StartTask(func() error { return idleClient.Apply(s.NewContext(), operations...) })
			s.SleepFor(s.DrawDuration(3*time.Millisecond, 20*time.Millisecond))
			s.Network.RemoveFilter(held)
			s.RequireSuccess("commit with routes from before the loss", s.WaitForTask("the commit", commit))
		})
		require.NoError(t, actual.Failure, "seed %d", seed)
	}
}
