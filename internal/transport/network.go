package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// defaultIdleTimeout is how long an unused data or bulk connection stays open.
// Calls between partitions can reach any node, so these would otherwise add up.
const defaultIdleTimeout = time.Minute

var errSuperseded = errors.New("superseded by a newer connection")

// PeerHandler is the part of env.Handler that a Network calls.
type PeerHandler interface {
	HandlePeerMessage(fromNodeID uint64, message *peerpb.PeerMessage)
	HandlePeerDisconnect(nodeID uint64)
}

// NetworkOptions are the parameters of NewNetwork.
type NetworkOptions struct {
	Local  Identity
	Epochs *processepoch.Table
	// Gate, if set, may refuse a dialed node.
	Gate Gate
	// HandleConflict receives a peer's refusal of this process in favour of another one.
	// wasAdmitted tells whether any peer has accepted this process. It does not block.
	HandleConflict func(peerID uint64, conflict *processepoch.Conflict, wasAdmitted bool)
	// GetTLS, if set, returns the configuration for each new connection.
	GetTLS func() *tls.Config
	// WatchConnection, if set, may refuse a dialed connection, or call end until ctx ends. It requires GetTLS.
	WatchConnection func(ctx context.Context, state *tls.ConnectionState, end func(cause error)) error
	// AddressOverrides take precedence over SetAddress, by node ID.
	AddressOverrides map[uint64]string
	// IdleTimeout defaults to one minute.
	IdleTimeout time.Duration
	Logger      *slog.Logger
}

// Network implements env.Network. Every connection carries messages in one
// direction, from its dialer.
type Network struct {
	options NetworkOptions
	ctx     context.Context
	cancel  context.CancelFunc
	// redialPause is redialInterval, except in tests.
	redialPause time.Duration
	// started is closed once handler is set.
	started chan struct{}
	handler PeerHandler
	// wasAdmitted is set once a peer has accepted a connection.
	wasAdmitted atomic.Bool

	mutex sync.RWMutex
	peers map[uint64]*peer
}

// peer holds the connections to and from one node.
type peer struct {
	links [env.ClassCount]link
	// roundTrip is the time.Duration of the last handshake of any link, which the dials of all allow for.
	// A data link's timeouts would otherwise end the control connection; see testControlLink.
	roundTrip atomic.Int64

	// mutex is read-locked during each delivery, so that none from the previous
	// process follows a change of incarnation.
	mutex   sync.RWMutex
	inbound [env.ClassCount]*Conn
	// newest is the admitted connection with the highest handshakeIndex. It
	// belongs to the current process.
	newest *Conn
	// relayedProcess is the last process that was admitted for a relayed message.
	relayedProcess Identity
	// isAdmittingRelayedProcess is set while admitRelayedProcess runs.
	isAdmittingRelayedProcess atomic.Bool
}

// NewNetwork returns a network that buffers messages until Start.
func NewNetwork(options NetworkOptions) *Network {
	if options.IdleTimeout == 0 {
		options.IdleTimeout = defaultIdleTimeout
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{options: options, ctx: ctx, cancel: cancel, redialPause: redialInterval, started: make(chan struct{}), peers: map[uint64]*peer{}}
}

// Start sets the receiver of events. It is called once, before Serve.
func (n *Network) Start(handler PeerHandler) {
	n.handler = handler
	close(n.started)
}

// Close closes all connections. Later messages are dropped.
func (n *Network) Close() { n.cancel() }

// SetAddress implements env.Network.
func (n *Network) SetAddress(nodeID uint64, address string) {
	if _, isOverridden := n.options.AddressOverrides[nodeID]; isOverridden {
		return
	}
	p := n.getPeer(nodeID)
	for class := range p.links {
		p.links[class].setAddress(address)
	}
}

// GetSender implements env.Network.
func (n *Network) GetSender(nodeID uint64, class env.Class) env.Sender {
	return &n.getPeer(nodeID).links[class]
}

func (n *Network) getPeer(nodeID uint64) *peer {
	n.mutex.RLock()
	p := n.peers[nodeID]
	n.mutex.RUnlock()
	if p != nil {
		return p
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if p = n.peers[nodeID]; p == nil {
		p = &peer{}
		for class := range env.ClassCount {
			p.links[class] = link{network: n, nodeID: nodeID, class: class, address: n.options.AddressOverrides[nodeID]}
			p.links[class].dialer.isControl = class == env.ClassControl
		}
		n.peers[nodeID] = p
	}
	return p
}

// Serve delivers the messages of an accepted peer connection until it ends, and
// returns why it ended.
func (n *Network) Serve(conn *Conn) error {
	defer conn.abort(net.ErrClosed)
	defer context.AfterFunc(n.ctx, func() { conn.abort(net.ErrClosed) })()
	p := n.getPeer(conn.remote.NodeID)
	for isFirst := true; ; isFirst = false {
		message := &peerpb.PeerMessage{}
		if err := conn.Receive(message); err != nil {
			return err
		}
		if isFirst || message.GetRecoveryRelay() != nil || message.GetRecoveryReply() != nil {
			conn.LeaveLoop()
		}
		if isFirst {
			n.admitConnection(p, conn)
		}
		if relay := message.GetRecoveryRelay(); relay != nil {
			if relay.DestinationId == n.options.Local.NodeID {
				n.deliverRelayedMessage(message)
				continue
			}
			relay.Source = &api.NodeProcess{NodeId: conn.remote.NodeID, Epoch: conn.remote.Epoch, Incarnation: conn.remote.Incarnation}
		}
		if reply := message.GetRecoveryReply(); reply != nil {
			n.ImportProcesses(reply)
		}
		p.mutex.RLock()
		isCurrent := p.inbound[conn.hello.Class] == conn
		if isCurrent && message.GetPadding() == nil {
			n.handler.HandlePeerMessage(conn.remote.NodeID, message)
		}
		p.mutex.RUnlock()
		if !isCurrent {
			return errSuperseded
		}
	}
}

// admitConnection makes conn the inbound connection of its class, unless it is obsolete.
//
// It is called at the first message. A dialer sends one only after the handshake
// reply, so its process was alive then: among such connections, a later reply
// belongs to the same or a later process. That orders processes without an epoch.
func (n *Network) admitConnection(p *peer, conn *Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if n.isSuperseded(conn.remote) {
		return
	}
	isNewest := p.newest == nil || conn.handshakeIndex > p.newest.handshakeIndex
	if p.newest == nil || p.newest.remote != conn.remote {
		if !isNewest {
			return
		}
		for class := range env.ClassCount {
			p.replaceInbound(class, nil)
			p.links[class].dropProcess(func(remote Identity) bool { return remote != conn.remote })
		}
	}
	if isNewest {
		p.newest = conn
	}
	if previous := p.inbound[conn.hello.Class]; previous == nil || previous.handshakeIndex < conn.handshakeIndex {
		p.replaceInbound(conn.hello.Class, conn)
	}
	if conn.hello.Class == env.ClassControl {
		for class := range p.links {
			p.links[class].restartDial()
		}
	}
}

func (p *peer) replaceInbound(class env.Class, conn *Conn) {
	if previous := p.inbound[class]; previous != nil {
		previous.abort(errSuperseded)
	}
	p.inbound[class] = conn
}
