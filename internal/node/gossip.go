package node

import (
	"math"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// Directory changes spread from node to node: a ping shows that its sender's
// directory differs, and the receiver pulls what changed. No node is in charge,
// so routes keep spreading whichever nodes are down.

const (
	// maxUpdateEntries bounds one directory update, and so the time that it occupies
	// the control loop.
	maxUpdateEntries = 1024
	// catchUpDelay is how long a node waits for the directories to become equal by
	// other means before it pages through a peer's, and how long it waits for a page.
	catchUpDelay = time.Second
)

type gossip struct {
	// cursors holds how much of each peer's directory has been merged.
	cursors map[uint64]*gossipCursor
	// catchUpPeerID is the one peer whose directory is being paged through, unless
	// catchUpDeadline has passed. The others would mostly send the same entries.
	catchUpPeerID   uint64
	catchUpDeadline time.Duration
	// savedVersion is the directory version that is in the engine.
	savedVersion     uint64
	introductionTime time.Duration
}

type gossipCursor struct {
	incarnation, version uint64
	// peerVersion is the version in the peer's last ping.
	peerVersion uint64
	// catchUpTime is when paging may begin, or 0 while the cursor is within one
	// update of peerVersion.
	catchUpTime time.Duration
}

func (c *gossipCursor) isFarBehind() bool { return c.version+maxUpdateEntries < c.peerVersion }

// listGossipNeighbours returns the nodes at distances 1 and the square root of
// the node count in the ring of all nodes. They connect groups of nodes that share
// no partition, at a cost that does not grow with the cluster. A dead successor adds
// the next one, so the live nodes stay connected however many are lost.
func listGossipNeighbours(nodeID uint64, nodes []*api.NodeInfo, view liveness.View) (neighbours []uint64) {
	index, _ := slices.BinarySearchFunc(nodes, &api.NodeInfo{Id: nodeID}, api.CompareNodes)
	for _, distance := range []int{1, int(math.Ceil(math.Sqrt(float64(len(nodes)))))} {
		neighbours = append(neighbours, nodes[(index+distance)%len(nodes)].Id)
	}
	for distance := 1; distance < len(nodes) && view[nodes[(index+distance)%len(nodes)].Id].IsDead; distance++ {
		neighbours = append(neighbours, nodes[(index+distance+1)%len(nodes)].Id)
	}
	return neighbours
}

func (n *Node) loadDirectory() {
	n.gossip.cursors = make(map[uint64]*gossipCursor)
	n.directory = directory.New()
	if shared := n.config.SharedDirectory; shared != nil {
		n.directory = shared.Clone()
		for _, node := range shared.ListNodeEntries() {
			n.setAddress(node)
		}
	}
	n.mergeDirectory(storage.LoadDirectory(n.Engine))
	n.gossip.savedVersion, _ = n.directory.GetVersion()
	n.publishSelf(0)
}

func (n *Node) tickGossip() {
	// Without the addresses of joined nodes, a restart would have to wait for their
	// introductions. Descriptors are not worth a flush.
	if update := n.saveDirectory(); len(update.GetNodes()) > 0 || update.GetPolicy() != nil {
		n.Runtime.Go(n.Engine.Flush)
	}
	n.tickIntroductions()
}

// saveDirectory returns the entries that it wrote, or nil.
func (n *Node) saveDirectory() *peerpb.DirectoryUpdate {
	if version, _ := n.directory.GetVersion(); version == n.gossip.savedVersion {
		return nil
	}
	update := n.directory.ListChanges(n.gossip.savedVersion, math.MaxInt)
	storage.SaveDirectory(n.Engine, update)
	n.gossip.savedVersion = update.LastVersion
	return update
}

// mergeDirectory returns the descriptors that were new.
func (n *Node) mergeDirectory(update *peerpb.DirectoryUpdate) (added []*api.Descriptor) {
	n.directory.AddPolicy(update.Policy)
	for _, node := range update.Nodes {
		if n.directory.AddNode(node) {
			n.setAddress(node)
		}
	}
	for _, partition := range update.Partitions {
		if n.directory.AddPartition(partition) {
			added = append(added, partition)
		}
	}
	return added
}

// setAddress keeps the last address of a removed node, to tell it of its removal.
func (n *Node) setAddress(node *api.NodeInfo) {
	if node.Id != n.id && !node.Removed {
		n.Network.SetAddress(node.Id, node.Address)
	}
}

func (n *Node) pullDirectory(nodeID uint64, ping *peerpb.Ping) {
	cursor, now := n.gossip.cursors[nodeID], n.loop.Now()
	if cursor == nil || cursor.incarnation != ping.Incarnation {
		cursor = &gossipCursor{incarnation: ping.Incarnation}
		n.gossip.cursors[nodeID] = cursor
	}
	if _, digest := n.directory.GetVersion(); digest == ping.DirectoryDigest {
		cursor.version = max(cursor.version, ping.DirectoryVersion)
	}
	cursor.peerVersion = ping.DirectoryVersion
	switch {
	case !cursor.isFarBehind():
		if cursor.catchUpTime = 0; cursor.version < cursor.peerVersion {
			n.sendDirectoryPull(nodeID, cursor.version)
		}
	case cursor.catchUpTime == 0:
		// After a restart of either node, they usually differ only in recent changes.
		cursor.catchUpTime = now + catchUpDelay
		n.sendDirectoryPull(nodeID, cursor.peerVersion-maxUpdateEntries)
	case now >= cursor.catchUpTime && now >= n.gossip.catchUpDeadline:
		n.pullNextPage(nodeID, cursor)
	}
}

func (n *Node) pullNextPage(nodeID uint64, cursor *gossipCursor) {
	n.gossip.catchUpPeerID, n.gossip.catchUpDeadline = nodeID, n.loop.Now()+catchUpDelay
	n.sendDirectoryPull(nodeID, cursor.version)
}

func (n *Node) sendDirectoryPull(nodeID, version uint64) {
	n.sendToPeer(nodeID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_DirectoryPull{DirectoryPull: &peerpb.DirectoryPull{Version: version}}})
}

func (n *Node) sendDirectoryUpdate(nodeID uint64, class env.Class, update *peerpb.DirectoryUpdate) {
	n.sendToPeer(nodeID, class, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_DirectoryUpdate{DirectoryUpdate: update}})
}

func (n *Node) handleDirectoryPull(nodeID uint64, pull *peerpb.DirectoryPull) {
	update := n.directory.ListChanges(pull.Version, maxUpdateEntries)
	update.Incarnation = n.detector.Self.Incarnation
	n.sendDirectoryUpdate(nodeID, env.ClassData, update)
}

func (n *Node) handleDirectoryUpdate(nodeID uint64, update *peerpb.DirectoryUpdate) {
	if !n.admitDirectoryUpdate(update) {
		return
	}
	for _, partition := range n.mergeDirectory(update) {
		n.replicas.ObserveDescriptor(partition)
	}
	if len(update.Nodes) > 0 {
		n.reconcileAddresses(nodeID, update.Nodes)
		n.applyMembership(0)
	}
	cursor := n.gossip.cursors[nodeID]
	if cursor == nil || cursor.incarnation != update.Incarnation || cursor.version < update.FirstVersion || cursor.version >= update.LastVersion {
		return
	}
	if cursor.version = update.LastVersion; cursor.isFarBehind() && nodeID == n.gossip.catchUpPeerID {
		n.pullNextPage(nodeID, cursor)
	}
}
