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

// relayTickCount is the age of a recovery from which it relays. No peer is reachable at a start.
const relayTickCount = 3

// relayRecoveryProbe sends a copy of probe through one reachable replica if nodeID is unreachable.
func (r *replica) relayRecoveryProbe(nodeID uint64, probe *peerpb.RecoveryProbe) {
	w := r.worker
	if r.group.IsStarted() || r.recovery.tickCount < relayTickCount || w.view[nodeID].IsReachable {
		return
	}
	relayIDs := slices.DeleteFunc(r.recovery.newest.ListReplicas(), func(id uint64) bool { return id == w.nodeID || !w.view[id].IsHealthy() })
	if len(relayIDs) == 0 {
		return
	}
	relayed := proto.CloneOf(probe)
	relayed.RelayNodeId = relayIDs[w.runtime.GetRandom()%uint64(len(relayIDs))]
	w.sendRecoveryRelay(r.id, relayed.RelayNodeId, &peerpb.RecoveryRelay{DestinationId: nodeID, Body: &peerpb.RecoveryRelay_Probe{Probe: relayed}})
}

// sendRecoveryReply sends reply to nodeID, through relayNodeID unless that is 0.
func (w *worker) sendRecoveryReply(partitionID, nodeID, relayNodeID uint64, reply *api.RecoveryReply) {
	if relayNodeID == 0 {
		w.sendToPeer(nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_RecoveryReply{RecoveryReply: reply}})
	} else {
		w.sendRecoveryRelay(partitionID, relayNodeID, &peerpb.RecoveryRelay{DestinationId: nodeID, Body: &peerpb.RecoveryRelay_Reply{Reply: reply}})
	}
}

func (w *worker) sendRecoveryRelay(partitionID, relayNodeID uint64, relay *peerpb.RecoveryRelay) {
	w.sendToPeer(relayNodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_RecoveryRelay{RecoveryRelay: relay}})
}

// forwardRecoveryRelay needs no replica. It drops a message to a node that is known to be down.
func (w *worker) forwardRecoveryRelay(message *peerpb.PeerMessage) {
	destinationID := message.GetRecoveryRelay().DestinationId
	if destinationID != w.nodeID && w.view[destinationID].IsReachable {
		w.sendToPeer(destinationID, env.ClassData, message)
	}
}
