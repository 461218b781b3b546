package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// windowChunkCount is the most chunks that a sender may be ahead of its receiver.
	windowChunkCount = 8
	// loadedChunkCount is about how many chunks the loaded partition 1 has.
	loadedChunkCount = loadedRowCount / 2
)

func newFastCopyConfig() clusterConfig {
	config := newSlowCopyConfig()
	config.bulkLinkBytesPerSecond = 0
	return config
}

// chunkTraffic describes the chunks of partition 1 that were sent.
type chunkTraffic struct {
	transferIDs map[uint64]bool
	// sentCount includes repetitions.
	sentCount, maxSequence uint64
	startTime, endTime     time.Duration
}

// recordChunks passes each chunk of partition 1 to isDropped.
func (s *script) recordChunks(isDropped func(p *packet, chunk *peerpb.SnapshotChunk) bool) *chunkTraffic {
	traffic := &chunkTraffic{transferIDs: map[uint64]bool{}}
	s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
		chunk := decodeSnapshotChunk(message)
		if message.PartitionId != 1 || chunk.Sequence == 0 {
			return false
		}
		if traffic.sentCount++; traffic.sentCount == 1 {
			traffic.startTime = s.now
		}
		traffic.transferIDs[chunk.TransferId], traffic.maxSequence, traffic.endTime = true, max(traffic.maxSequence, chunk.Sequence), s.now
		return isDropped != nil && isDropped(p, chunk)
	})
	return traffic
}

// requireOneTransfer waits for the promotion of node 3. runScript then compares the replicas.
func (s *script) requireOneTransfer(traffic *chunkTraffic, maxRepeatedCount uint64) {
	s.waitForVoterCount(1, 3)
	s.require(len(traffic.transferIDs) == 1, "%d snapshots were started, expected 1", len(traffic.transferIDs))
	s.require(traffic.sentCount <= traffic.maxSequence+maxRepeatedCount, "%d chunks were sent for %d, expected at most %d repetitions",
		traffic.sentCount, traffic.maxSequence, maxRepeatedCount)
}

func TestSnapshotSendsSeveralChunksPerRoundTrip(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	runScript(t, newFastCopyConfig(), func(s *script) {
		s.startWipedLearner()
		s.network.getDelay = func(route link) time.Duration {
			if route.class == env.ClassBulk {
				return roundTrip / 2
			}
			return 0
		}
		traffic := s.recordChunks(nil)
		s.requireOneTransfer(traffic, 0)
		duration, limit := traffic.endTime-traffic.startTime, loadedChunkCount/4*roundTrip
		s.require(duration <= limit, "%d chunks took %v, expected at most %v", traffic.sentCount, duration, limit)
	})
}

func TestSnapshotWaitsForStalledDiskOfReceiver(t *testing.T) {
	const stalledSequence, stallDuration = 20, 2 * time.Second
	runScript(t, newFastCopyConfig(), func(s *script) {
		s.startWipedLearner()
		disk := &s.getMachine(3).disk
		traffic := s.recordChunks(func(_ *packet, chunk *peerpb.SnapshotChunk) bool {
			if chunk.Sequence == stalledSequence {
				disk.stallEnd = s.now + stallDuration
			}
			isAhead := s.now < disk.stallEnd && chunk.Sequence >= stalledSequence+windowChunkCount
			s.require(!isAhead, "chunk %d was sent before chunk %d was staged", chunk.Sequence, stalledSequence)
			return false
		})
		s.requireOneTransfer(traffic, 0)
	})
}

func TestSnapshotRepeatsOnlyLostChunks(t *testing.T) {
	for name, isLost := range map[string]func(*peerpb.SnapshotChunk) bool{
		"the first": func(chunk *peerpb.SnapshotChunk) bool { return chunk.Sequence == 1 },
		"the last":  func(chunk *peerpb.SnapshotChunk) bool { return chunk.Last },
		"scattered": func(chunk *peerpb.SnapshotChunk) bool { return chunk.Sequence%30 == 0 },
		"a window":  func(chunk *peerpb.SnapshotChunk) bool { return chunk.Sequence/windowChunkCount == 3 },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newFastCopyConfig(), func(s *script) {
				s.startWipedLearner()
				lost := map[uint64]bool{}
				traffic := s.recordChunks(func(_ *packet, chunk *peerpb.SnapshotChunk) bool {
					if lost[chunk.Sequence] || !isLost(chunk) {
						return false
					}
					lost[chunk.Sequence] = true
					return true
				})
				s.waitForVoterCount(1, 3)
				s.require(len(lost) > 0, "no chunk was lost")
				s.requireOneTransfer(traffic, uint64(len(lost)))
			})
		})
	}
}

func TestSnapshotToleratesDuplicatedAndReorderedMessages(t *testing.T) {
	const maxDelay = 30 * time.Millisecond
	runScript(t, newFastCopyConfig(), func(s *script) {
		s.startWipedLearner()
		traffic := s.recordChunks(nil)
		s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			if message.GetSnapshotChunk() == nil && message.GetSnapshotPull() == nil {
				return false
			}
			for range 2 {
				s.schedule(s.drawDuration(0, maxDelay), p.deliver)
			}
			return true
		})
		s.requireOneTransfer(traffic, 0)
	})
}

func TestSnapshotOverSlowLinkRepeatsFewChunks(t *testing.T) {
	config := newSlowCopyConfig()
	// A chunk takes a third of the delay after which a pull is repeated.
	config.bulkLinkBytesPerSecond = 10 * config.settings.BulkBytes
	runScript(t, config, func(s *script) {
		s.startWipedLearner()
		s.requireOneTransfer(s.recordChunks(nil), loadedChunkCount/10)
	})
}
