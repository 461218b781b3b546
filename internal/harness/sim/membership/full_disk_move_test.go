package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Neither end of the move can catch up, since each needs a snapshot.
func TestMoveBetweenFullDisksIsReplaced(t *testing.T) {
	t.Parallel()
	const sourceID = 3
	for name, sourceDownTime := range map[string]time.Duration{"learner": sim.SettleDuration, "lagging voter": 0} {
		t.Run("from a "+name, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				destinationID, spareID := s.JoinNode().ID, s.JoinNode().ID
				s.PutValue(sim.FirstKey, "acknowledged")
				s.GetMachine(sourceID).CrashProcess(sim.CrashKill)
				s.SleepFor(sourceDownTime)
				s.SetDisksFull(true, true, sourceID, destinationID)
				s.WipeDisks(sourceID)
				s.SleepFor(2 * time.Second)
				_, err := s.Admin.RequestMove(s.NewContext(), 1, sourceID, destinationID)
				s.RequireSuccess("request the move", err)
				settings := placement.DefaultSettings()
				settings.ReplaceAfter = 5 * time.Second
				s.StartControllers(settings)
				s.WaitUntil("the spare node has the third replica", func() error {
					if partition := s.LocatePartition(1).Partition; !slices.Equal(partition.Voters, []uint64{1, 2, spareID}) || len(partition.Learners) > 0 {
						return fmt.Errorf("the descriptor is %v", partition)
					}
					return nil
				})
				s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
				s.SetDisksFull(false, false, sourceID, destinationID)
			})
		})
	}
}
