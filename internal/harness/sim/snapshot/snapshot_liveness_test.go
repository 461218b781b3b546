package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestSnapshotContinuesWhilePingsAreDelayed(t *testing.T) {
	t.Parallel()
	// The copy outlasts the dead timeout, and the receiver is unreachable for all of it.
	sim.RunScriptSeeds(t, sim.NewSlowCopyConfig(), 2, func(s *sim.Script) {
		s.StartWipedLearner()
		s.WaitForChunk(s.RecordTransfers())
		traffic := s.RecordChunks(nil)
		delay := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			if p.To != 3 || message.GetPing() == nil {
				return false
			}
			s.Schedule(700*time.Millisecond, p.Deliver)
			return true
		})
		s.SleepFor(sim.SlowCopyDuration)
		s.Network.RemoveFilter(delay)
		requireOneTransfer(s, traffic, 0)
	})
}

func TestSnapshotContinuesAfterShortCut(t *testing.T) {
	t.Parallel()
	config := sim.NewSlowCopyConfig()
	config.Settings.DeadTimeout = 2 * time.Second
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		s.StartWipedLearner()
		s.WaitForChunk(s.RecordTransfers())
		traffic := s.RecordChunks(nil)
		s.SleepFor(100 * time.Millisecond)
		cut := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.InvolvesEndpoint(3) })
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		requireOneTransfer(s, traffic, 0)
	})
}

func TestSnapshotEndsAfterItsSenderIsCutOff(t *testing.T) {
	t.Parallel()
	config := sim.NewSlowCopyConfig()
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		s.StartWipedLearner()
		s.WaitForChunk(s.RecordTransfers())
		s.SleepFor(100 * time.Millisecond)
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(1) })
		s.SleepFor(config.Settings.DeadTimeout + time.Second)
		isEnded := true
		s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			isEnded = isEnded && (p.From != 3 || message.PartitionId != 1 || message.GetSnapshotPull() == nil)
			return false
		})
		s.SleepFor(300 * time.Millisecond)
		s.Require(isEnded, "node 3 still sends notices of the snapshot from node 1, expected none")
		s.Network.RemoveFilter(cut)
	})
}
