package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

// Neither end of the move can catch up, since each needs a snapshot.
func TestMoveBetweenFullDisksIsReplaced(t *testing.T) {
	const sourceID = 3
	for name, sourceDownTime := range map[string]time.Duration{"learner": settleDuration, "lagging voter": 0} {
		t.Run("from a "+name, func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
				destinationID, spareID := s.joinNode().id, s.joinNode().id
				s.putValue(firstKey, "acknowledged")
				s.getMachine(sourceID).crashProcess(crashKill)
				s.sleepFor(sourceDownTime)
				s.setDisksFull(true, true, sourceID, destinationID)
				s.wipeDisks(sourceID)
				s.sleepFor(2 * time.Second)
				_, err := s.admin.RequestMove(s.newContext(), 1, sourceID, destinationID)
				s.requireSuccess("request the move", err)
				settings := placement.DefaultSettings()
				settings.ReplaceAfter = 5 * time.Second
				s.startControllers(settings)
				s.waitUntil("the spare node has the third replica", func() error {
					if partition := s.locatePartition(1).Partition; !slices.Equal(partition.Voters, []uint64{1, 2, spareID}) || len(partition.Learners) > 0 {
						return fmt.Errorf("the descriptor is %v", partition)
					}
					return nil
				})
				s.requireValue(s.store, firstKey, "acknowledged")
				s.setDisksFull(false, false, sourceID, destinationID)
			})
		})
	}
}
