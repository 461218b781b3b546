package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// broadcastReleasedLift ends a restore that has written rows, as a command of format version 2 does.
func (s *script) broadcastReleasedLift(generation uint64) error {
	lift := &api.RestoreFence{Boundary: &api.RestoreBoundary{StartTime: 1}}
	return s.admin.BroadcastRestore(s.newContext(), &api.Restore{Generation: generation, Step: &api.Restore_Lift{Lift: lift}})
}

func TestReleasedRestoreDoesNotLiftFenceAfterLoss(t *testing.T) {
	for name, isFenceLost := range map[string]bool{"lost row": false, "lost fence": true} {
		t.Run(name, func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
				if isFenceLost {
					s.getMachine(1).crashProcess(crashKill)
				}
				s.requireSuccess("fence", s.broadcastFence(1))
				if s.sleepFor(time.Second); !isFenceLost {
					s.getMachine(1).crashProcess(crashKill)
				}
				s.requireSuccess("write the rows", s.writeUnderFence(1, "lost"))
				s.recoverFromNode1()
				s.requireRefusal("the lift", s.broadcastReleasedLift(1))
				s.requireRefusal("the lift of a rerun", s.broadcastReleasedLift(2))
				// The abandon of an unknown state has no boundary.
				s.requireSuccess("abandon", s.broadcastLift(3))
				s.requireValue(s.store, firstKey, "")
			})
		})
	}
}

func TestReleasedRestoreLiftsFenceThatFollowsLoss(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.recoverFromNode1()
		s.requireSuccess("fence", s.broadcastFence(1))
		s.requireSuccess("write the rows", s.writeUnderFence(1, "restored"))
		s.requireSuccess("lift", s.broadcastReleasedLift(1))
		s.requireSuccess("lift of a rerun", s.broadcastReleasedLift(2))
		s.requireValue(s.store, firstKey, "restored")
	})
}
