package partition

import (
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// usualLoopCount is the number of loops up to which HandleRaftFrame counts on its stack.
const usualLoopCount = 32

// canSendFrames reads the directory, which all loops share, only until the answer is final.
func (w *worker) canSendFrames() bool {
	w.areFramesActive = w.areFramesActive || w.directory.IsActive(format.RaftFrames)
	return w.areFramesActive
}

// HandleRaftFrame takes ownership of another node's frame, and queues it on each loop that it has
// messages for. The bound of HandlePeerMessage applies.
func (s *ReplicaStore) HandleRaftFrame(fromNodeID uint64, frame []byte) {
	messageCounts := append(make([]int64, 0, usualLoopCount), make([]int64, len(s.workers))...)
	for partitionID := range consensus.ListRecords(frame) {
		messageCounts[s.getWorkerIndex(partitionID)]++
	}
	for index, messageCount := range messageCounts {
		if w := s.workers[index]; messageCount > 0 && w.admitPeerMessages(fromNodeID, messageCount) {
			w.loop.Post(func() {
				w.peerMessageCount.Add(-messageCount)
				w.handleRaftFrame(fromNodeID, frame)
			})
		}
	}
}

func (w *worker) handleRaftFrame(fromNodeID uint64, frame []byte) {
	w.sendWindows.RecordQueueDelay(fromNodeID, w.loop.GetQueueDelay())
	for partitionID, record := range consensus.ListRecords(frame) {
		if w.replicaStore.getWorker(partitionID) != w {
			continue
		}
		if r := w.replicasByID[partitionID]; r == nil {
			w.handleMessageWithoutReplica(fromNodeID, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_Raft{}})
		} else if message, envelope := w.recordDecoder.DecodeRecord(record, fromNodeID, w.nodeID); envelope != nil {
			r.handleDecodedMessage(fromNodeID, message, envelope)
		}
	}
}
