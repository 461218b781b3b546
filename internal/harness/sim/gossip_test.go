package sim

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

// Nodes 3 and 5 share no partition, and all their neighbours are dead.
func TestDirectorySpreadsPastDeadNeighbours(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.getMachine(5).crashProcess(crashKill)
		childID := s.createChild([]byte("d"))
		s.sleepFor(settleDuration)
		deadIDs := []uint64{1, 2, 4, 6}
		for _, id := range deadIDs {
			s.getMachine(id).crashProcess(crashKill)
		}
		s.getMachine(5).startProcess()
		s.waitUntil("node 5 learns of the split", func() error {
			response, err := s.callNode(5, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: childID}}})
			if err == nil && len(response.Routes.GetRoutes()) == 0 {
				return fmt.Errorf("it has no route of partition %d", childID)
			}
			return err
		})
		for _, id := range deadIDs {
			s.getMachine(id).startProcess()
		}
	})
}
