package transport

import (
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// deliverRelayedMessage passes the content of an peerpb.RecoveryRelay to the handler, as a message of
// its source. It drops the source's messages until that process is admitted, since the admission
// can block, and the calling connection carries another node's traffic. Recovery repeats them.
//
// Invariant: as on a connection, no message of an earlier process of the source follows.
func (n *Network) deliverRelayedMessage(message *peerpb.PeerMessage) {
	process, direct := message.GetRecoveryRelay().Source, message.UnwrapRecoveryRelay()
	source := Identity{NodeID: process.GetNodeId(), Epoch: process.GetEpoch(), Incarnation: process.GetIncarnation()}
	if source.Epoch == 0 || source.NodeID == n.options.Local.NodeID || n.isSuperseded(source) {
		return
	}
	p := n.getPeer(source.NodeID)
	p.mutex.RLock()
	isAdmitted := p.relayedProcess == source
	p.mutex.RUnlock()
	if !isAdmitted {
		if !p.isAdmittingRelayedProcess.Swap(true) {
			go n.admitRelayedProcess(p, source)
		}
		return
	}
	if reply := direct.GetRecoveryReply(); reply != nil {
		n.ImportProcesses(reply)
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if !n.isSuperseded(source) {
		n.handler.HandlePeerMessage(source.NodeID, direct)
	}
}

// admitRelayedProcess takes the place of a handshake with source, which does not learn of a refusal.
func (n *Network) admitRelayedProcess(p *peer, source Identity) {
	defer p.isAdmittingRelayedProcess.Store(false)
	if n.AdmitPeer(source) != nil {
		return
	}
	n.closeSupersededConnections(p)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.relayedProcess = source
}
