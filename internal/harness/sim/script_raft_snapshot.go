package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// SlowCopyDuration is about how long a snapshot of partition 1 takes in a script
// with NewSlowCopyConfig, after LoadPartition.
const SlowCopyDuration = 2 * time.Second

const LoadedRowCount, LoadedRowBytes = 200, 1000

func NewSlowCopyConfig() ClusterConfig {
	config := NewScriptConfig()
	config.Settings.BulkBytes, config.BulkLinkBytesPerSecond = 2*LoadedRowBytes, LoadedRowCount*LoadedRowBytes/int(SlowCopyDuration/time.Second)
	config.Settings.ReplicaLogBytes, config.Settings.DeadTimeout = 40_000, time.Second
	return config
}

func (s *Script) LoadPartition() {
	for index := range LoadedRowCount {
		s.PutValue(fmt.Appendf(nil, "b%03d", index), string(bytes.Repeat([]byte{'v'}, LoadedRowBytes)))
	}
}

// StartWipedLearner returns once node 3 has restarted, with an empty disk, as a
// learner of the loaded partition 1.
func (s *Script) StartWipedLearner() {
	s.LoadPartition()
	wiped := s.GetMachine(3)
	wiped.CrashProcess(CrashKill)
	s.WaitForVoterCount(1, 2)
	wiped.Image = NewDiskImage()
	wiped.StartProcess()
}

// WaitForVoterCount also waits until all voters have caught up, since a learner may be
// promoted before it has.
func (s *Script) WaitForVoterCount(partitionID uint64, expected int) {
	s.WaitUntil(fmt.Sprintf("partition %d has %d voters", partitionID, expected), func() error {
		route := s.LocatePartition(partitionID)
		if len(route.Partition.Voters) != expected {
			return fmt.Errorf("descriptor is %v", route.Partition)
		}
		if status := s.GetReplicaStatus(partitionID, route.LeaderId); status == nil || len(status.LaggingVoters) > 0 {
			return fmt.Errorf("the leader reports %v", status)
		}
		return nil
	})
}

// RecordTransfers returns the transfers of partition 1 that have sent rows, as the
// number of their chunks by transfer ID.
func (s *Script) RecordTransfers() map[uint64]int {
	chunkCounts := map[uint64]int{}
	s.Network.AddFilter(false, func(p *Packet) bool {
		if message, _ := p.Message.(*peerpb.PeerMessage); message.GetPartitionId() == 1 && len(decodeSnapshotChunk(message).Rows) > 0 {
			chunkCounts[decodeSnapshotChunk(message).TransferId]++
		}
		return false
	})
	return chunkCounts
}

func (s *Script) WaitForChunk(chunkCounts map[uint64]int) {
	s.WaitUntil("a snapshot of partition 1 is in transit", func() error {
		if len(chunkCounts) == 0 {
			return fmt.Errorf("no chunk was sent by %v", s.Now)
		}
		return nil
	})
}

// ChunkTraffic describes the chunks of partition 1 that were sent.
type ChunkTraffic struct {
	TransferIDs map[uint64]bool
	// SentCount includes repetitions.
	SentCount, MaxSequence uint64
	StartTime, EndTime     time.Duration
}

// RecordChunks passes each chunk of partition 1 to isDropped.
func (s *Script) RecordChunks(isDropped func(p *Packet, chunk *peerpb.SnapshotChunk) bool) *ChunkTraffic {
	traffic := &ChunkTraffic{TransferIDs: map[uint64]bool{}}
	s.DropPeerMessages(func(p *Packet, message *peerpb.PeerMessage) bool {
		chunk := decodeSnapshotChunk(message)
		if message.PartitionId != 1 || chunk.Sequence == 0 {
			return false
		}
		if traffic.SentCount++; traffic.SentCount == 1 {
			traffic.StartTime = s.Now
		}
		traffic.TransferIDs[chunk.TransferId], traffic.MaxSequence, traffic.EndTime = true, max(traffic.MaxSequence, chunk.Sequence), s.Now
		return isDropped != nil && isDropped(p, chunk)
	})
	return traffic
}
