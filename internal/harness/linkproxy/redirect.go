package linkproxy

// Redirect sends the new connections of a node's peers to address.
func (m *Mesh) Redirect(nodeID uint64, address string) {
	for _, peerID := range m.listPeers(nodeID) {
		m.proxies[link{peerID, nodeID}].setTarget(address)
	}
}
