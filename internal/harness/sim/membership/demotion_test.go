package membership

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestCutLinkMakesNoNodeIndispensable(t *testing.T) {
	t.Parallel()
	cuts := map[string]func(s *sim.Script) *sim.Filter{
		"to a voter": func(s *sim.Script) *sim.Filter { return s.CutLink(1, 2) },
		"beside a drained voter": func(s *sim.Script) *sim.Filter {
			s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 3))
			return s.CutLink(1, 2)
		},
		"to a node that returns after its demotion": func(s *sim.Script) *sim.Filter {
			cut, otherCut := s.CutLink(1, 2), s.CutLink(2, 3)
			s.WaitForVoterCount(1, 2)
			s.SleepFor(2 * time.Second)
			s.Network.RemoveFilter(otherCut)
			return cut
		},
	}
	for name, startCut := range cuts {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				cut := startCut(s)
				s.SleepFor(sim.SettleDuration)
				s.PutValue([]byte("b"), "during the cut")
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				s.Network.RemoveFilter(cut)
				s.RequireWritable(sim.FirstKey)
				s.RequireValue(s.Store, []byte("b"), "during the cut")
				s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 3))
			})
		})
	}
}

func TestAnyMajorityServesAfterAllLinksWereCut(t *testing.T) {
	t.Parallel()
	for _, nodeIDs := range [][2]uint64{{2, 3}, {3, 2}} {
		sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
			returningID, absentID := nodeIDs[0], nodeIDs[1]
			cut := s.CutLink(1, returningID)
			s.SleepFor(time.Second)
			isolation := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(absentID) })
			s.SleepFor(sim.SettleDuration)
			s.Network.RemoveFilter(cut)
			s.RequireWritable(sim.FirstKey)
			s.Network.RemoveFilter(isolation)
		})
	}
}
