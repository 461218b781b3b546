package sim

import (
	"testing"
	"time"
)

func TestCutLinkMakesNoNodeIndispensable(t *testing.T) {
	cuts := map[string]func(s *script) *filter{
		"to a voter": func(s *script) *filter { return s.cutLink(1, 2) },
		"beside a drained voter": func(s *script) *filter {
			s.requireSuccess("drain", s.admin.Drain(s.newContext(), 3))
			return s.cutLink(1, 2)
		},
		"to a node that returns after its demotion": func(s *script) *filter {
			cut, otherCut := s.cutLink(1, 2), s.cutLink(2, 3)
			s.waitForVoterCount(1, 2)
			s.sleepFor(2 * time.Second)
			s.network.removeFilter(otherCut)
			return cut
		},
	}
	for name, startCut := range cuts {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				cut := startCut(s)
				s.sleepFor(settleDuration)
				s.putValue([]byte("b"), "during the cut")
				s.getMachine(1).crashProcess(crashKill)
				s.network.removeFilter(cut)
				s.requireWritable(firstKey)
				s.requireValue(s.store, []byte("b"), "during the cut")
				s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), 3))
			})
		})
	}
}

func TestAnyMajorityServesAfterAllLinksWereCut(t *testing.T) {
	for _, nodeIDs := range [][2]uint64{{2, 3}, {3, 2}} {
		runScript(t, newScriptConfig(), func(s *script) {
			returningID, absentID := nodeIDs[0], nodeIDs[1]
			cut := s.cutLink(1, returningID)
			s.sleepFor(time.Second)
			isolation := s.network.addFilter(false, func(p *packet) bool { return p.involvesEndpoint(absentID) })
			s.sleepFor(settleDuration)
			s.network.removeFilter(cut)
			s.requireWritable(firstKey)
			s.network.removeFilter(isolation)
		})
	}
}
