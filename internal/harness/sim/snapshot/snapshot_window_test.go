package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// windowChunkCount is the most chunks that a sender may be ahead of its receiver.
	windowChunkCount = 8
	// loadedChunkCount is about how many chunks the loaded partition 1 has.
	loadedChunkCount = sim.LoadedRowCount / 2
)

func newFastCopyConfig() sim.ClusterConfig {
	config := sim.NewSlowCopyConfig()
	config.BulkLinkBytesPerSecond = 0
	return config
}

// requireOneTransfer waits for the promotion of node 3. RunScript then compares the replicas.
func requireOneTransfer(s *sim.Script, traffic *sim.ChunkTraffic, maxRepeatedCount uint64) {
	s.WaitForVoterCount(1, 3)
	s.Require(len(traffic.TransferIDs) == 1, "%d snapshots were started, expected 1", len(traffic.TransferIDs))
	s.Require(traffic.SentCount <= traffic.MaxSequence+maxRepeatedCount, "%d chunks were sent for %d, expected at most %d repetitions",
		traffic.SentCount, traffic.MaxSequence, maxRepeatedCount)
}

func TestSnapshotSendsSeveralChunksPerRoundTrip(t *testing.T) {
	t.Parallel()
	const roundTrip = 40 * time.Millisecond
	sim.RunScript(t, newFastCopyConfig(), func(s *sim.Script) {
		s.StartWipedLearner()
		s.Network.GetDelay = func(route sim.Link) time.Duration {
			if route.Class == env.ClassBulk {
				return roundTrip / 2
			}
			return 0
		}
		traffic := s.RecordChunks(nil)
		requireOneTransfer(s, traffic, 0)
		duration, limit := traffic.EndTime-traffic.StartTime, loadedChunkCount/4*roundTrip
		s.Require(duration <= limit, "%d chunks took %v, expected at most %v", traffic.SentCount, duration, limit)
	})
}

func TestSnapshotWaitsForStalledDiskOfReceiver(t *testing.T) {
	t.Parallel()
	const stalledSequence, stallDuration = 20, 2 * time.Second
	sim.RunScript(t, newFastCopyConfig(), func(s *sim.Script) {
		s.StartWipedLearner()
		disk := &s.GetMachine(3).Disk
		traffic := s.RecordChunks(func(_ *sim.Packet, chunk *peerpb.SnapshotChunk) bool {
			if chunk.Sequence == stalledSequence {
				disk.StallEnd = s.Now + stallDuration
			}
			isAhead := s.Now < disk.StallEnd && chunk.Sequence >= stalledSequence+windowChunkCount
			s.Require(!isAhead, "chunk %d was sent before chunk %d was staged", chunk.Sequence, stalledSequence)
			return false
		})
		requireOneTransfer(s, traffic, 0)
	})
}

func TestSnapshotRepeatsOnlyLostChunks(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]func(*peerpb.SnapshotChunk) bool{
		"the first": func(chunk *peerpb.SnapshotChunk) bool { return chunk.Sequence == 1 },
		"the last":  func(chunk *peerpb.SnapshotChunk) bool { return chunk.Last },
		"scattered": func(chunk *peerpb.SnapshotChunk) bool { return chunk.Sequence%30 == 0 },
		"a window":  func(chunk *peerpb.SnapshotChunk) bool { return chunk.Sequence/windowChunkCount == 3 },
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, newFastCopyConfig(), func(s *sim.Script) {
				s.StartWipedLearner()
				lost := map[uint64]bool{}
				traffic := s.RecordChunks(func(_ *sim.Packet, chunk *peerpb.SnapshotChunk) bool {
					if lost[chunk.Sequence] || !isLost(chunk) {
						return false
					}
					lost[chunk.Sequence] = true
					return true
				})
				s.WaitForVoterCount(1, 3)
				s.Require(len(lost) > 0, "no chunk was lost")
				requireOneTransfer(s, traffic, uint64(len(lost)))
			})
		})
	}
}

func TestSnapshotToleratesDuplicatedAndReorderedMessages(t *testing.T) {
	t.Parallel()
	const maxDelay = 30 * time.Millisecond
	sim.RunScript(t, newFastCopyConfig(), func(s *sim.Script) {
		s.StartWipedLearner()
		traffic := s.RecordChunks(nil)
		s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			if message.GetSnapshotChunk() == nil && message.GetSnapshotPull() == nil {
				return false
			}
			for range 2 {
				s.Schedule(s.DrawDuration(0, maxDelay), p.Deliver)
			}
			return true
		})
		requireOneTransfer(s, traffic, 0)
	})
}

func TestSnapshotOverSlowLinkRepeatsFewChunks(t *testing.T) {
	t.Parallel()
	config := sim.NewSlowCopyConfig()
	// A chunk takes a third of the delay after which a pull is repeated.
	config.BulkLinkBytesPerSecond = 10 * config.Settings.BulkBytes
	sim.RunScript(t, config, func(s *sim.Script) {
		s.StartWipedLearner()
		requireOneTransfer(s, s.RecordChunks(nil), loadedChunkCount/10)
	})
}
