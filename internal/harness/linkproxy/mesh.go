// Package linkproxy cuts and delays the links between local nodes without privileges.
//
// A Mesh runs one loopback TCP proxy for each ordered pair of nodes. A cut
// proxy forwards neither bytes nor the end of a stream, so both nodes see only
// silence. It delivers what it held once it is healed, as TCP retransmission
// does. A node sends only on connections that it dials, so cutting one proxy
// silences one direction. One further proxy per node serves the clients that
// are created with NewClientContext. A Mesh is safe for concurrent use.
package linkproxy

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
)

// clientID stands for all clients in a link. No node has this ID.
const clientID = 0

type link struct{ fromNodeID, toNodeID uint64 }

// Mesh holds the proxies between all nodes of one cluster.
type Mesh struct {
	nodeIDs []uint64
	proxies map[link]*proxy
	delays  *delays
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// Start runs proxies to the nodes at addresses, which are keyed by node ID.
func Start(addresses map[uint64]string) (*Mesh, error) {
	timer, err := newPreciseTimer()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	nodeIDs := slices.Sorted(maps.Keys(addresses))
	mesh := &Mesh{nodeIDs: nodeIDs, proxies: map[link]*proxy{}, delays: newDelays(timer, nodeIDs), ctx: ctx, cancel: cancel}
	mesh.tasks.Go(timer.serveWaiters)
	context.AfterFunc(ctx, timer.close)
	for _, from := range append([]uint64{clientID}, nodeIDs...) {
		for _, to := range mesh.listPeers(from) {
			if mesh.proxies[link{from, to}], err = mesh.startProxy(link{from, to}, addresses[to]); err != nil {
				mesh.Close()
				return nil, err
			}
		}
	}
	return mesh, nil
}

func (m *Mesh) startProxy(route link, address string) (*proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, fmt.Errorf("listen for the link from node %d to node %d: %w", route.fromNodeID, route.toNodeID, err)
	}
	started := newProxy(route, listener, address, m.delays)
	m.tasks.Go(func() { started.serve(m.ctx, &m.tasks) })
	return started, nil
}

func (m *Mesh) listPeers(nodeID uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(m.nodeIDs), func(id uint64) bool { return id == nodeID })
}

// getServerArguments returns the flags that make a node dial through the mesh.
func (m *Mesh) getServerArguments(nodeID uint64) []string {
	var arguments []string
	for _, peerID := range m.listPeers(nodeID) {
		arguments = append(arguments, fmt.Sprintf("--peer-address=%d=%s", peerID, m.proxies[link{nodeID, peerID}].listener.Addr()))
	}
	return arguments
}

// Cut silences the messages from one node to another.
func (m *Mesh) Cut(fromNodeID, toNodeID uint64) { m.proxies[link{fromNodeID, toNodeID}].cut() }

// CutOutgoing silences the messages from a node to all its peers.
func (m *Mesh) CutOutgoing(nodeID uint64) {
	for _, peerID := range m.listPeers(nodeID) {
		m.Cut(nodeID, peerID)
	}
}

// CutIncoming silences the messages to a node from all its peers.
func (m *Mesh) CutIncoming(nodeID uint64) {
	for _, peerID := range m.listPeers(nodeID) {
		m.Cut(peerID, nodeID)
	}
}

// Isolate silences all messages between a node and its peers. Clients still reach it.
func (m *Mesh) Isolate(nodeID uint64) {
	m.CutOutgoing(nodeID)
	m.CutIncoming(nodeID)
}

// Heal ends all cuts, and the delays of DelayNode.
func (m *Mesh) Heal() {
	for _, nodeID := range m.nodeIDs {
		m.DelayNode(nodeID, 0)
	}
	for _, proxy := range m.proxies {
		proxy.heal()
	}
}

// Close closes all listeners and connections, and waits for their goroutines.
func (m *Mesh) Close() {
	m.cancel()
	m.tasks.Wait()
}
