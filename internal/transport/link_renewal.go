package transport

import "context"

// RenewConnections replaces the connections to all peers, so that none uses a replaced certificate.
// A peer would close it at that certificate's expiry, which looks like the peer's crash.
func (n *Network) RenewConnections() {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, p := range n.peers {
		for class := range p.links {
			l := &p.links[class]
			l.restartDial()
			l.mutex.Lock()
			conn, isConnected := l.conn, l.remote != (Identity{})
			l.mutex.Unlock()
			if isConnected {
				go l.retireConnection(conn)
			}
		}
	}
}

// retireConnection closes conn after it has transmitted its buffer. The next message dials again.
func (l *link) retireConnection(conn *Conn) {
	l.mutex.Lock()
	if l.conn == conn {
		l.conn, l.remote = nil, Identity{}
	}
	l.mutex.Unlock()
	conn.Close()
}

// watchCertificate fails if the certificate of the peer in s is not valid, and otherwise retires
// conn once it no longer is. The peer may have a new one by then.
func (l *link) watchCertificate(ctx context.Context, s *session, conn *Conn) error {
	watch := l.network.options.WatchConnection
	if watch == nil {
		return nil
	}
	return watch(ctx, getTLSState(s.stream), func(error) { l.retireConnection(conn) })
}
