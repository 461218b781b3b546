package partition

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A recovery needs the answer of every voter, also of one whose link to this node is cut. Another
// replica's node then forwards the probe and its reply. It answers nothing in the voter's place,
// and the transport at each end fences the other end's earlier processes, as after a handshake.

const (
	// relayTickCount is the age of a recovery from which it relays. No peer is reachable at a start.
	relayTickCount = 3
	// relayFormatVersion is the first whose processes all have an epoch, by which they are fenced.
	relayFormatVersion = 2
)

// relayRecoveryProbe sends a copy of probe through one reachable replica if nodeID is unreachable.
func (r *replica) relayRecoveryProbe(nodeID uint64, probe *peerpb.RecoveryProbe) {
	h := r.host
	if r.raft != nil || r.recovery.tickCount < relayTickCount || h.view[nodeID].IsReachable || h.set.Directory.GetFormatVersion() < relayFormatVersion {
		return
	}
	relayIDs := slices.DeleteFunc(r.recovery.newest.ListReplicas(), func(id uint64) bool { return id == h.set.NodeID || !h.view[id].IsHealthy() })
	if len(relayIDs) == 0 {
		return
	}
	relayed := proto.CloneOf(probe)
	relayed.RelayNodeId = relayIDs[h.Runtime.GetRandom()%uint64(len(relayIDs))]
	h.sendRecoveryRelay(r.id, relayed.RelayNodeId, &peerpb.RecoveryRelay{DestinationId: nodeID, Body: &peerpb.RecoveryRelay_Probe{Probe: relayed}})
}

// sendRecoveryReply sends reply to nodeID, through relayNodeID unless that is 0.
func (h *host) sendRecoveryReply(partitionID, nodeID, relayNodeID uint64, reply *api.RecoveryReply) {
	if relayNodeID == 0 {
		h.sendToPeer(nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_RecoveryReply{RecoveryReply: reply}})
	} else {
		h.sendRecoveryRelay(partitionID, relayNodeID, &peerpb.RecoveryRelay{DestinationId: nodeID, Body: &peerpb.RecoveryRelay_Reply{Reply: reply}})
	}
}

func (h *host) sendRecoveryRelay(partitionID, relayNodeID uint64, relay *peerpb.RecoveryRelay) {
	h.sendToPeer(relayNodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_RecoveryRelay{RecoveryRelay: relay}})
}

// forwardRecoveryRelay needs no replica. It drops a message to a node that is known to be down.
func (h *host) forwardRecoveryRelay(message *peerpb.PeerMessage) {
	destinationID := message.GetRecoveryRelay().DestinationId
	if destinationID != h.set.NodeID && h.view[destinationID].IsReachable {
		h.sendToPeer(destinationID, env.ClassData, message)
	}
}
