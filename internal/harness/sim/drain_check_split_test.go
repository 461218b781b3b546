package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 3 answers no query, like a build without format version 3, so the check outlasts the split.
func TestSplitDuringDrainCheckDoesNotRefuseDrain(t *testing.T) {
	config := newScriptConfig()
	config.formatVersion = 2
	runScript(t, config, func(s *script) {
		s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool { return p.to == 3 && message.GetDrainQuery() != nil })
		drain := s.control.startTask(func() error { return s.admin.Drain(s.newContext(), 1) })
		s.sleepFor(500 * time.Millisecond)
		_, err := s.admin.SplitPartition(s.newContext(), []byte("d"))
		s.requireSuccess("split", err)
		s.requireSuccess("drain", s.waitForTask("the drain", drain))
	})
}
