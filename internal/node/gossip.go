package node

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/env"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// Directory changes spread from node to node: a ping shows that its sender's
// directory differs, and the receiver pulls what changed. No node is in charge,
// so routes keep spreading whichever nodes are down.

// maxUpdateEntries bounds one directory update, and so the time that it occupies
// the control loop.
const maxUpdateEntries = 1024

type gossip struct {
	// cursors holds how much of each peer's directory has been merged.
	cursors map[uint64]gossipCursor
	// savedVersion is the directory version that is in the engine.
	savedVersion uint64
}

type gossipCursor struct{ incarnation, version uint64 }

// listGossipNeighbours returns the nodes at distances 1, 8, 64 and so on in the
// ring of all nodes. They connect groups of nodes that share no partition, with
// paths of logarithmic length.
func listGossipNeighbours(nodeID uint64, nodes []*api.NodeInfo) (neighbours []uint64) {
	const distanceFactor = 8
	index, _ := slices.BinarySearchFunc(nodes, nodeID, func(node *api.NodeInfo, id uint64) int { return cmp.Compare(node.Id, id) })
	for distance := 1; distance < len(nodes); distance *= distanceFactor {
		neighbours = append(neighbours, nodes[(index+distance)%len(nodes)].Id)
	}
	return neighbours
}

// loadDirectory restores the directory, and publishes a changed address or zone.
func (n *Node) loadDirectory(self *api.NodeInfo) {
	n.gossip.cursors = make(map[uint64]gossipCursor)
	n.mergeDirectory(storage.LoadDirectory(n.Engine))
	n.gossip.savedVersion, _ = n.directory.GetVersion()
	if known := n.directory.GetNode(n.id); known.GetAddress() != self.Address || self.Zone != "" && known.GetZone() != self.Zone {
		updated := proto.CloneOf(self)
		updated.Generation = known.GetGeneration() + 1
		n.directory.AddNode(updated)
	}
}

func (n *Node) saveDirectory() {
	if version, _ := n.directory.GetVersion(); version > n.gossip.savedVersion {
		update := n.directory.ListChanges(n.gossip.savedVersion, math.MaxInt)
		storage.SaveDirectory(n.Engine, update)
		n.gossip.savedVersion = update.LastVersion
	}
}

// mergeDirectory returns the descriptors that were new.
func (n *Node) mergeDirectory(update *api.DirectoryUpdate) (added []*api.Descriptor) {
	for _, node := range update.Nodes {
		if n.directory.AddNode(node) && node.Id != n.id {
			n.Network.SetAddress(node.Id, node.Address)
		}
	}
	for _, partition := range update.Partitions {
		if n.directory.AddPartition(partition) {
			added = append(added, partition)
		}
	}
	return added
}

func (n *Node) pullDirectory(nodeID uint64, ping *api.Ping) {
	cursor := n.gossip.cursors[nodeID]
	if cursor.incarnation != ping.Incarnation {
		cursor = gossipCursor{incarnation: ping.Incarnation}
	}
	if _, digest := n.directory.GetVersion(); digest == ping.DirectoryDigest {
		cursor.version = max(cursor.version, ping.DirectoryVersion)
	}
	n.gossip.cursors[nodeID] = cursor
	if cursor.version < ping.DirectoryVersion {
		n.sendToPeer(nodeID, env.ClassData, &api.PeerMessage{Body: &api.PeerMessage_DirectoryPull{DirectoryPull: &api.DirectoryPull{Version: cursor.version}}})
	}
}

func (n *Node) handleDirectoryPull(nodeID uint64, pull *api.DirectoryPull) {
	update := n.directory.ListChanges(pull.Version, maxUpdateEntries)
	update.Incarnation = n.detector.Self.Incarnation
	n.sendToPeer(nodeID, env.ClassData, &api.PeerMessage{Body: &api.PeerMessage_DirectoryUpdate{DirectoryUpdate: update}})
}

func (n *Node) handleDirectoryUpdate(nodeID uint64, update *api.DirectoryUpdate) {
	for _, partition := range n.mergeDirectory(update) {
		n.replicas.ObserveDescriptor(partition)
	}
	if cursor := n.gossip.cursors[nodeID]; cursor.incarnation == update.Incarnation && cursor.version >= update.FirstVersion {
		cursor.version = max(cursor.version, update.LastVersion)
		n.gossip.cursors[nodeID] = cursor
	}
}
