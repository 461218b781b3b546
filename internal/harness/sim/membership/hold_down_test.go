package membership

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestRestartsOfThirdNodeDoNotDelayReturnOfPreferredLeaders(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newRegionsConfig("c/1", "b/1", "a/1"), func(s *sim.Script) {
		for range 3 {
			s.SleepFor(2 * preferenceDuration)
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			s.SleepFor(time.Second)
			s.GetMachine(1).StartProcess()
		}
		s.SleepFor(time.Second)
		s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 3))
		requireLeadersOn(s, "after the drain", 2)
		s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 3))
		s.SleepFor(2 * time.Second)
		requireLeadersOn(s, "after the undrain", 3)
	})
}
