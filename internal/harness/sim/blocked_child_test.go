package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

func TestChildBehindBlockedParentIsRebuiltOnSpareNode(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 2, func(s *script) {
		spareID := s.joinNode().id
		s.putValue(firstKey, "before the split")
		childID, cut := s.splitWithoutNode1()
		settings := placement.DefaultSettings()
		settings.ReplaceAfter = 5 * time.Second
		s.startControllers(settings)
		s.waitUntil("the spare node has the third copy of the child", func() error {
			if partition := s.locatePartition(childID).Partition; !slices.Equal(partition.ListReplicas(), []uint64{2, 3, spareID}) {
				return fmt.Errorf("the descriptor is %v", partition)
			}
			return nil
		})
		s.waitForVoterCount(childID, 3)
		s.wipeDisks(2)
		s.putValue(splitKey, "after the move")
		s.waitForSnapshot(childID, 2)
		// Node 1 now applies the split, whose child has left it.
		s.network.removeFilter(cut)
		s.waitUntilHealthy()
		s.requireValue(s.store, firstKey, "before the split")
		s.requireValue(s.store, splitKey, "after the move")
	})
}
