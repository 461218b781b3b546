package handoff

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 3 answers no query, like a build without format version 3, so the check outlasts the split.
func TestSplitDuringDrainCheckDoesNotRefuseDrain(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	sim.RunScript(t, config, func(s *sim.Script) {
		delay := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 3 && message.GetDrainQuery() != nil
		})
		drain := s.Control.StartTask(func() error { return s.Admin.Drain(s.NewContext(), 1) })
		s.SleepFor(500 * time.Millisecond)
		_, err := s.Admin.SplitPartition(s.NewContext(), []byte("d"))
		s.RequireSuccess("split", err)
		s.SleepFor(500 * time.Millisecond)
		s.Network.RemoveFilter(delay)
		s.RequireSuccess("drain", s.WaitForTask("the drain", drain))
	})
}
