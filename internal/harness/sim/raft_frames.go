package sim

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// visitFrameMessages passes each Raft message of frame to visit, as if it had been sent alone.
func visitFrameMessages(route Link, frame []byte, visit func(*peerpb.PeerMessage)) {
	decoder := &consensus.RecordDecoder{}
	for partitionID, record := range consensus.ListRecords(frame) {
		message, envelope := decoder.DecodeRecord(record, route.From, route.To)
		envelope.Message, envelope.Entries = message.Encode()
		visit(&peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_Raft{Raft: envelope}})
	}
}

// sendFrame shows filters and observers the single messages of a frame. It is one packet, unless
// a filter blocks any of them.
func (s *sender) sendFrame(frame *peerpb.PeerMessage) {
	network := s.process.Network
	if version := s.process.Node.GetFormatVersion(); !format.IsActive(format.RaftFrames, version) {
		network.ReportFailure("node %d sends a frame of Raft messages at format version %d", s.link.From, version)
	}
	var packets []*Packet
	visitFrameMessages(s.link, frame.GetRaftFrame(), func(message *peerpb.PeerMessage) {
		packets = append(packets, network.encodePacket(s.link, message, s.receive))
		s.process.chargeCPU(messageCost, packets[len(packets)-1].byteCount)
		s.process.observeMessage(s.link, message)
	})
	if !slices.ContainsFunc(packets, func(p *Packet) bool { return p.blocker != nil }) {
		packets = []*Packet{network.encodeUnfilteredPacket(s.link, frame, s.receive)}
	}
	s.buffer = append(s.buffer, packets...)
}
