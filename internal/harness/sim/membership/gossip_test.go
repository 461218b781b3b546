package membership

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Nodes 3 and 5 share no partition, and all their neighbours are dead.
func TestDirectorySpreadsPastDeadNeighbours(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		childID := s.CreateChild([]byte("d"))
		s.SleepFor(sim.SettleDuration)
		deadIDs := []uint64{1, 2, 4, 6}
		for _, id := range deadIDs {
			s.GetMachine(id).CrashProcess(sim.CrashKill)
		}
		s.GetMachine(5).StartProcess()
		s.WaitUntil("node 5 learns of the split", func() error {
			response, err := s.CallNode(5, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: childID}}})
			if err == nil && len(response.Routes.GetRoutes()) == 0 {
				return fmt.Errorf("it has no route of partition %d", childID)
			}
			return err
		})
		for _, id := range deadIDs {
			s.GetMachine(id).StartProcess()
		}
	})
}
