package rejoin

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A recovery needs the answer of every voter, also of one whose link to this node is cut. Another
// replica's node then forwards the probe and its reply. It answers nothing in the voter's place,
// and the transport at each end refuses the other end's earlier processes, as after a handshake.

// relayTickCount is the age of a recovery from which it relays. No peer is reachable at a start.
const relayTickCount = 3

// relayProbe sends a copy of probe through one reachable replica if nodeID is unreachable.
func (m *Machine) relayProbe(nodeID uint64, probe *peerpb.RecoveryProbe) {
	s := m.service
	if m.group.IsStarted() || m.recovery.tickCount < relayTickCount || s.GetView()[nodeID].IsReachable {
		return
	}
	relayIDs := slices.DeleteFunc(m.recovery.newest.ListReplicas(), func(id uint64) bool { return id == s.NodeID || !s.GetView()[id].IsHealthy() })
	if len(relayIDs) == 0 {
		return
	}
	relayed := proto.CloneOf(probe)
	relayed.RelayNodeId = relayIDs[s.GetRandom()%uint64(len(relayIDs))]
	s.sendRelay(m.partitionID, relayed.RelayNodeId, &peerpb.RecoveryRelay{DestinationId: nodeID, Body: &peerpb.RecoveryRelay_Probe{Probe: relayed}})
}

// sendReply sends reply to nodeID, through relayNodeID unless that is 0.
func (s *Service) sendReply(partitionID, nodeID, relayNodeID uint64, reply *api.RecoveryReply) {
	if relayNodeID == 0 {
		s.SendMessage(nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_RecoveryReply{RecoveryReply: reply}})
	} else {
		s.sendRelay(partitionID, relayNodeID, &peerpb.RecoveryRelay{DestinationId: nodeID, Body: &peerpb.RecoveryRelay_Reply{Reply: reply}})
	}
}

func (s *Service) sendRelay(partitionID, relayNodeID uint64, relay *peerpb.RecoveryRelay) {
	s.SendMessage(relayNodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_RecoveryRelay{RecoveryRelay: relay}})
}

// ForwardRelay needs no replica. It drops a message to a node that is known to be down.
func (s *Service) ForwardRelay(message *peerpb.PeerMessage) {
	destinationID := message.GetRecoveryRelay().DestinationId
	if destinationID != s.NodeID && s.GetView()[destinationID].IsReachable {
		s.SendMessage(destinationID, env.ClassData, message)
	}
}
