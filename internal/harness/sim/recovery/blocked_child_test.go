package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestChildBehindBlockedParentIsRebuiltOnSpareNode(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		spareID := s.JoinNode().ID
		s.PutValue(sim.FirstKey, "before the split")
		childID, cut := s.SplitWithoutNode1()
		settings := placement.DefaultSettings()
		settings.ReplaceAfter = 5 * time.Second
		s.StartControllers(settings)
		s.WaitUntil("the spare node has the third copy of the child", func() error {
			if partition := s.LocatePartition(childID).Partition; !slices.Equal(partition.ListReplicas(), []uint64{2, 3, spareID}) {
				return fmt.Errorf("the descriptor is %v", partition)
			}
			return nil
		})
		s.WaitForVoterCount(childID, 3)
		s.WipeDisks(2)
		s.PutValue(sim.SplitKey, "after the move")
		waitForSnapshot(s, childID, 2)
		// Node 1 now applies the split, whose child has left it.
		s.Network.RemoveFilter(cut)
		s.WaitUntilHealthy()
		s.RequireValue(s.Store, sim.FirstKey, "before the split")
		s.RequireValue(s.Store, sim.SplitKey, "after the move")
	})
}
