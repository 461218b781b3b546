package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestDivergenceIsReportedAfterManyRestartsOfCopies(t *testing.T) {
	t.Parallel()
	runSeedScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		restoreCopies := commitAfterCopies(s)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		restoreCopies()
		// The splits raise the generation above that of node 1, and the commits do so for the index.
		s.SleepFor(2 * time.Second)
		splitAtKeys(s, "kih")
		for range 20 {
			s.PutValue([]byte("b"), "diverged")
		}
		for range 10 {
			s.GetMachine(2).RestartFrom(s.CopyDisk(2))
			s.GetMachine(3).RestartFrom(s.CopyDisk(3))
			s.PutValue([]byte("b"), "diverged")
		}
		s.GetMachine(1).StartProcess()
		s.AcceptReportedLoss()
	})
}

func TestDivergenceIsReportedByReplicaThatCopiesHaveReplaced(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	runSeedScript(t, config, func(s *sim.Script) {
		restoreCopies := commitAfterCopies(s)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		// Node 4 has no replica of partition 1, but its directory would be evidence.
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		restoreCopies()
		s.SleepFor(2 * time.Second)
		s.WipeDisks(4)
		s.SleepFor(2 * time.Second)
		s.Admin = s.Control.ConnectAdmin()
		s.CompleteMove(1, 1, 4)
		for range 10 {
			for _, m := range s.Machines[1:] {
				m.RestartFrom(s.CopyDisk(m.ID))
			}
			s.PutValue([]byte("b"), "diverged")
		}
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.From == 1 && message.GetRecoveryProbe() != nil
		})
		s.GetMachine(1).StartProcess()
		s.SleepFor(2 * time.Second)
		s.Network.RemoveFilter(cut)
		s.AcceptReportedLoss()
	})
}
