package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestSnapshotContinuesWhilePingsAreDelayed(t *testing.T) {
	// The copy outlasts the dead timeout, and the receiver is unreachable for all of it.
	runScriptSeeds(t, newSlowCopyConfig(), 2, func(s *script) {
		s.startWipedLearner()
		s.waitForChunk(s.recordTransfers())
		traffic := s.recordChunks(nil)
		delay := s.network.addFilter(false, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			if p.to != 3 || message.GetPing() == nil {
				return false
			}
			s.schedule(700*time.Millisecond, p.deliver)
			return true
		})
		s.sleepFor(slowCopyDuration)
		s.network.removeFilter(delay)
		s.requireOneTransfer(traffic, 0)
	})
}

func TestSnapshotContinuesAfterShortCut(t *testing.T) {
	config := newSlowCopyConfig()
	config.settings.DeadTimeout = 2 * time.Second
	runScriptSeeds(t, config, 2, func(s *script) {
		s.startWipedLearner()
		s.waitForChunk(s.recordTransfers())
		traffic := s.recordChunks(nil)
		s.sleepFor(100 * time.Millisecond)
		cut := s.network.addFilter(true, func(p *packet) bool { return p.involvesEndpoint(3) })
		s.sleepFor(time.Second)
		s.network.removeFilter(cut)
		s.requireOneTransfer(traffic, 0)
	})
}

func TestSnapshotEndsAfterItsSenderIsCutOff(t *testing.T) {
	config := newSlowCopyConfig()
	runScriptSeeds(t, config, 2, func(s *script) {
		s.startWipedLearner()
		s.waitForChunk(s.recordTransfers())
		s.sleepFor(100 * time.Millisecond)
		cut := s.network.addFilter(false, func(p *packet) bool { return p.involvesEndpoint(1) })
		s.sleepFor(config.settings.DeadTimeout + time.Second)
		isEnded := true
		s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			isEnded = isEnded && (p.from != 3 || message.PartitionId != 1 || message.GetSnapshotPull() == nil)
			return false
		})
		s.sleepFor(300 * time.Millisecond)
		s.require(isEnded, "node 3 still sends notices of the snapshot from node 1, expected none")
		s.network.removeFilter(cut)
	})
}
