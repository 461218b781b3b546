package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestDivergenceIsReportedAfterManyRestartsOfCopies(t *testing.T) {
	runSeedScript(t, newScriptConfig(), func(s *script) {
		restoreCopies := s.commitAfterCopies()
		s.getMachine(1).crashProcess(crashKill)
		restoreCopies()
		// The splits raise the generation above that of node 1, and the commits do so for the index.
		s.sleepFor(2 * time.Second)
		s.splitAtKeys("kih")
		for range 20 {
			s.putValue([]byte("b"), "diverged")
		}
		for range 10 {
			s.getMachine(2).restartFrom(s.copyDisk(2))
			s.getMachine(3).restartFrom(s.copyDisk(3))
			s.putValue([]byte("b"), "diverged")
		}
		s.getMachine(1).startProcess()
		s.acceptReportedLoss()
	})
}

func TestDivergenceIsReportedByReplicaThatCopiesHaveReplaced(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 4
	runSeedScript(t, config, func(s *script) {
		restoreCopies := s.commitAfterCopies()
		s.getMachine(1).crashProcess(crashKill)
		// Node 4 has no replica of partition 1, but its directory would be evidence.
		s.getMachine(4).crashProcess(crashKill)
		restoreCopies()
		s.sleepFor(2 * time.Second)
		s.wipeDisks(4)
		s.sleepFor(2 * time.Second)
		s.admin = s.control.connectAdmin()
		s.completeMove(1, 1, 4)
		for range 10 {
			for _, m := range s.machines[1:] {
				m.restartFrom(s.copyDisk(m.id))
			}
			s.putValue([]byte("b"), "diverged")
		}
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return p.from == 1 && message.GetRecoveryProbe() != nil
		})
		s.getMachine(1).startProcess()
		s.sleepFor(2 * time.Second)
		s.network.removeFilter(cut)
		s.acceptReportedLoss()
	})
}
