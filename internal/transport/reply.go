package transport

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// TCP acknowledges each segment of a one-way connection in a packet of its own. Replies to appends
// therefore return on the data connection that brought those, so that each direction carries the
// acknowledgements of the other. The dialer permits that in its hello. See journal/packets.md.

// replySender sends on the data connection from a peer if that takes replies, and otherwise on the link to it.
type replySender struct{ peer *peer }

// GetReplySender implements env.Network.
func (n *Network) GetReplySender(nodeID uint64) env.Sender { return replySender{n.getPeer(nodeID)} }

// Send implements env.Sender.
func (s replySender) Send(message proto.Message) {
	own := &s.peer.links[env.ClassData]
	if conn := s.peer.replyConn.Load(); conn == nil || conn.Enqueue(message) != nil {
		own.Send(message)
	} else {
		// A follower that takes over would otherwise wait for a dial.
		own.useConnection()
	}
}

// Flush implements env.Sender.
func (s replySender) Flush() {
	if conn := s.peer.replyConn.Load(); conn != nil {
		conn.Flush()
	}
	s.peer.links[env.ClassData].Flush()
}

// startReplyReader delivers the replies on conn, which l has dialed. The channel receives why conn has ended.
func (l *link) startReplyReader(conn *Conn) <-chan error {
	ended := make(chan error, 1)
	read := func() {
		err := l.deliverReplies(conn)
		conn.LeaveLoop()
		ended <- err
	}
	if start := l.network.options.StartReader; start != nil && l.class == env.ClassData {
		start(conn, conn.socket.raw, read)
	} else {
		go read()
	}
	return ended
}

// deliverReplies returns once conn has failed.
//
// Invariant: as in Serve, no message of an earlier process of the peer follows one of a later process. A
// reply admits no process, so it is dropped unless the peer's own connections are from the same one.
func (l *link) deliverReplies(conn *Conn) error {
	n, p := l.network, l.network.getPeer(l.nodeID)
	for isFirst := true; ; isFirst = false {
		message := &peerpb.PeerMessage{}
		if err := conn.Receive(message); err != nil {
			return err
		}
		if message.GetRaftFrame() == nil {
			return errors.New("peer sent a reply that is no Raft frame")
		}
		if isFirst {
			if err := n.authorizeReplies(conn); err != nil {
				return fmt.Errorf("authorize the peer's replies: %w", err)
			}
		}
		p.mutex.RLock()
		if p.newest != nil && p.newest.remote == conn.remote && !n.isSuperseded(conn.remote) {
			n.handler.HandlePeerMessage(l.nodeID, message)
		}
		p.mutex.RUnlock()
	}
}

// authorizeReplies requires the certificate with which the peer could have dialed this node.
func (n *Network) authorizeReplies(conn *Conn) error {
	if state := conn.GetTLSState(); state != nil && n.options.Authorize != nil {
		conn.LeaveLoop()
		return n.options.Authorize(state, true)
	}
	return nil
}
