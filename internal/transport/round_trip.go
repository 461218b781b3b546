package transport

import "time"

// GetRoundTrip implements env.Network.
func (n *Network) GetRoundTrip(nodeID uint64) time.Duration {
	return time.Duration(n.getPeer(nodeID).roundTrip.Load())
}
