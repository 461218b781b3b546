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
// so routes keep spreading whichever nodes are down. Every peer reports every change, and the
// loss of a zone changes all descriptors, so many are listed in a summary and fetched from one peer.

const (
	// maxUpdateEntries bounds one directory update, and so the time that it occupies
	// the control loop.
	maxUpdateEntries = 1024
	// maxDirectCount is the number of descriptors up to which an update has no summary, which costs a round trip.
	maxDirectCount = 16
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
	// pullTime is when the unanswered pull was sent, or 0.
	pullTime time.Duration
	// requestedGenerations holds, by partition ID, the descriptors that this pull names.
	requestedGenerations map[uint64]uint64
}

func (c *gossipCursor) endPull() { c.pullTime, c.requestedGenerations = 0, nil }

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
	// A peer that has not echoed a later ping may still answer. Repeated pulls would add to its delay.
	if cursor.peerVersion = ping.DirectoryVersion; time.Duration(ping.EchoTime) >= cursor.pullTime {
		cursor.endPull()
	}
	switch {
	case !cursor.isFarBehind():
		if cursor.catchUpTime = 0; cursor.version < cursor.peerVersion && cursor.pullTime == 0 {
			n.pullSummary(nodeID, cursor.version)
		}
	case cursor.catchUpTime == 0:
		// After a restart of either node, they usually differ only in recent changes.
		cursor.catchUpTime = now + catchUpDelay
		n.pullSummary(nodeID, cursor.peerVersion-maxUpdateEntries)
	case now >= cursor.catchUpTime && now >= n.gossip.catchUpDeadline:
		n.pullNextPage(nodeID, cursor)
	}
}

func (n *Node) pullNextPage(nodeID uint64, cursor *gossipCursor) {
	n.gossip.catchUpPeerID, n.gossip.catchUpDeadline = nodeID, n.loop.Now()+catchUpDelay
	n.pullSummary(nodeID, cursor.version)
}

func (n *Node) pullSummary(nodeID, version uint64) {
	n.sendDirectoryPull(nodeID, &peerpb.DirectoryPull{Version: version, AcceptsSummary: true})
}

func (n *Node) sendDirectoryPull(nodeID uint64, pull *peerpb.DirectoryPull) {
	n.gossip.cursors[nodeID].pullTime = n.loop.Now()
	n.sendToPeer(nodeID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_DirectoryPull{DirectoryPull: pull}})
}

// pullMissingDescriptors reports whether the directory has all that the summary of update lists. It requests the
// others, except those that another peer is sending. The answer advances cursor only if none was omitted.
func (n *Node) pullMissingDescriptors(nodeID uint64, cursor *gossipCursor, update *peerpb.DirectoryUpdate) (isComplete bool) {
	summary := update.Summary
	missingIndexes := n.directory.ListMissingIndexes(summary)
	if len(missingIndexes) == 0 {
		return true
	}
	var pending []*gossipCursor
	for id, other := range n.gossip.cursors {
		if other.requestedGenerations != nil && n.view[id].IsReachable && !n.gossip.isPaging(nodeID, cursor) {
			pending = append(pending, other)
		}
	}
	requested := map[uint64]uint64{}
	pull := &peerpb.DirectoryPull{Incarnation: update.Incarnation, Version: update.FirstVersion, LastVersion: update.LastVersion}
	for _, index := range missingIndexes {
		id, generation := summary.PartitionIds[index], summary.Generations[index]
		if slices.ContainsFunc(pending, func(other *gossipCursor) bool { return other.requestedGenerations[id] >= generation }) {
			pull.LastVersion = pull.Version
		} else {
			pull.PartitionIds, requested[id] = append(pull.PartitionIds, id), generation
		}
	}
	if len(pull.PartitionIds) > 0 {
		cursor.requestedGenerations = requested
		n.sendDirectoryPull(nodeID, pull)
	}
	return false
}

func (g *gossip) isPaging(nodeID uint64, cursor *gossipCursor) bool {
	return cursor.isFarBehind() && nodeID == g.catchUpPeerID
}

func (n *Node) sendDirectoryUpdate(nodeID uint64, class env.Class, update *peerpb.DirectoryUpdate) {
	n.sendToPeer(nodeID, class, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_DirectoryUpdate{DirectoryUpdate: update}})
}

func (n *Node) handleDirectoryPull(nodeID uint64, pull *peerpb.DirectoryPull) {
	if len(pull.PartitionIds) > 0 {
		update := &peerpb.DirectoryUpdate{Incarnation: pull.Incarnation, FirstVersion: pull.Version, LastVersion: pull.LastVersion}
		for _, id := range pull.PartitionIds {
			// One that has been replaced since is covered by a later version.
			if route := n.directory.GetRoute(id); route != nil {
				update.Partitions = append(update.Partitions, route.Partition)
			}
		}
		n.sendDirectoryUpdate(nodeID, env.ClassData, update)
		return
	}
	update := n.directory.ListChanges(pull.Version, maxUpdateEntries)
	if update.Incarnation = n.detector.Self.Incarnation; pull.AcceptsSummary && len(update.Partitions) > maxDirectCount {
		update.Summary, update.Partitions = directory.Summarize(update.Partitions), nil
	}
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
	if cursor == nil || cursor.incarnation != update.Incarnation {
		return
	}
	if cursor.endPull(); !n.pullMissingDescriptors(nodeID, cursor, update) || cursor.version < update.FirstVersion || cursor.version >= update.LastVersion {
		return
	}
	if cursor.version = update.LastVersion; n.gossip.isPaging(nodeID, cursor) {
		n.pullNextPage(nodeID, cursor)
	}
}
