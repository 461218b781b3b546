package transport

import (
	"context"
	"crypto/tls"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
)

func (i Identity) getProcess() processepoch.Process {
	return processepoch.Process{Epoch: i.Epoch, Incarnation: i.Incarnation}
}

// AdmitPeer is the Acceptor.Admit of a network with Options.Epochs.
func (n *Network) AdmitPeer(remote Identity) error {
	return n.options.Epochs.Admit(remote.NodeID, remote.getProcess(), func() string { return n.findRival(remote) })
}

// findRival returns the known address of remote's node if another process answers there.
// After a restart, the new process answers or the connection is refused, so only the
// silent address of a node that was reachable until now delays the result.
func (n *Network) findRival(remote Identity) (address string) {
	control := &n.getPeer(remote.NodeID).links[env.ClassControl]
	control.mutex.Lock()
	address, isSilent := control.address, control.isSilent
	control.mutex.Unlock()
	if address == "" || isSilent {
		return ""
	}
	ctx, cancel := context.WithTimeout(n.ctx, peerConnectTimeout)
	defer cancel()
	conn, err := n.DialNode(ctx, address, remote.NodeID)
	if err != nil {
		return ""
	}
	conn.Close()
	if conn.GetRemote().Incarnation == remote.Incarnation {
		return ""
	}
	return address
}

// DialNode opens a client connection, which a node of another cluster refuses as it
// would refuse a peer. A nodeID of 0 accepts any node.
func (n *Network) DialNode(ctx context.Context, address string, nodeID uint64) (*Conn, error) {
	return dialClient(ctx, address, n.getTLSConfig(), hello{Source: n.options.Local, DestinationID: nodeID, gate: n.options.Gate})
}

func (n *Network) getTLSConfig() *tls.Config {
	if n.options.GetTLS == nil {
		return nil
	}
	return n.options.GetTLS()
}

func (n *Network) isSuperseded(remote Identity) bool {
	return n.options.Epochs.IsSuperseded(remote.NodeID, remote.getProcess())
}

// ImportProcesses closes the connections of the processes that reply shows to be
// superseded. The caller holds no peer's mutex.
func (n *Network) ImportProcesses(reply *api.RecoveryReply) {
	for _, nodeID := range n.options.Epochs.ImportProcesses(reply) {
		n.closeSupersededConnections(n.getPeer(nodeID))
	}
}

// closeSupersededConnections returns once no superseded process of p can deliver another message.
func (n *Network) closeSupersededConnections(p *peer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for class := range env.ClassCount {
		if conn := p.inbound[class]; conn != nil && n.isSuperseded(conn.remote) {
			p.replaceInbound(class, nil)
		}
		p.links[class].dropProcess(n.isSuperseded)
	}
}
