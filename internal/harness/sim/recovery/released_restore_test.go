package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// broadcastReleasedLift ends a restore that has written rows, as a run from a stored record of format version 2 does.
func broadcastReleasedLift(s *sim.Script, generation uint64) error {
	lift := &api.RestoreFence{Boundary: &api.RestoreBoundary{StartTime: 1}}
	return s.Admin.BroadcastRestore(s.NewContext(), &api.Restore{Generation: generation, Step: &api.Restore_Lift{Lift: lift}})
}

func TestReleasedRestoreDoesNotLiftFenceAfterLoss(t *testing.T) {
	t.Parallel()
	for name, isFenceLost := range map[string]bool{"lost row": false, "lost fence": true} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				if isFenceLost {
					s.GetMachine(1).CrashProcess(sim.CrashKill)
				}
				s.RequireSuccess("fence", broadcastFence(s, 1))
				if s.SleepFor(time.Second); !isFenceLost {
					s.GetMachine(1).CrashProcess(sim.CrashKill)
				}
				s.RequireSuccess("write the rows", writeUnderFence(s, 1, "lost"))
				s.RecoverFromNode1()
				requireRefusal(s, "the lift", broadcastReleasedLift(s, 1))
				requireRefusal(s, "the lift of a rerun", broadcastReleasedLift(s, 2))
				// The abandon of an unknown state has no boundary.
				s.RequireSuccess("abandon", broadcastLift(s, 3))
				s.RequireValue(s.Store, sim.FirstKey, "")
			})
		})
	}
}

func TestReleasedRestoreLiftsFenceThatFollowsLoss(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RecoverFromNode1()
		s.RequireSuccess("fence", broadcastFence(s, 1))
		s.RequireSuccess("write the rows", writeUnderFence(s, 1, "restored"))
		s.RequireSuccess("lift", broadcastReleasedLift(s, 1))
		s.RequireSuccess("lift of a rerun", broadcastReleasedLift(s, 2))
		s.RequireValue(s.Store, sim.FirstKey, "restored")
	})
}
