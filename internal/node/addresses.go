package node

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Gossip spreads a new address only among nodes that already reach each other. Two
// mechanisms restore that. A node introduces itself to the peers that do not answer it,
// which is enough while it knows their addresses. If those have changed too, it asks
// the seeds, which are the addresses on its command line.

const (
	// introductionInterval spaces the introductions to a peer that does not answer.
	introductionInterval = 500 * time.Millisecond
	// randomSeedCount is the number of seeds asked per round for any node's address.
	// Each round multiplies the nodes that know an address by about this number.
	randomSeedCount = 3
)

func (n *Node) listUnreachablePeers() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.view)), func(id uint64) bool { return n.view[id].IsReachable })
}

func (n *Node) tickIntroductions() {
	if n.loop.Now() < n.gossip.introductionTime {
		return
	}
	n.gossip.introductionTime = n.loop.Now() + introductionInterval
	for _, id := range n.listUnreachablePeers() {
		n.sendNodeEntry(id, n.directory.GetNode(n.id))
	}
}

func (n *Node) sendNodeEntry(nodeID uint64, entry *api.NodeInfo) {
	n.sendDirectoryUpdate(nodeID, env.ClassControl, &peerpb.DirectoryUpdate{Nodes: []*api.NodeInfo{entry}})
}

// reconcileAddresses follows the merge of entries. Generations cannot order the entries
// of a node whose disk was old or copied, so the node itself decides: it is contacted
// where it says that it is, and is sent the entry that it has to supersede.
func (n *Node) reconcileAddresses(senderID uint64, entries []*api.NodeInfo) {
	for _, entry := range entries {
		known := n.directory.GetNode(entry.Id)
		switch {
		case known == nil:
		case entry.Id == senderID:
			if peer, isPeer := n.view[senderID]; isPeer && !peer.IsReachable {
				n.setAddress(entry)
			}
			if known.Address != entry.Address {
				n.sendNodeEntry(senderID, known)
			}
		case entry.Id == n.id && entry.Generation == known.Generation && entry.Address != known.Address:
			renewed := proto.CloneOf(known)
			renewed.Generation++
			n.directory.AddNode(renewed)
		}
	}
}

// SelectSeeds returns the addresses to ask for node entries now, and none while all
// peers answer. It blocks, so the caller must not be an event loop.
func (n *Node) SelectSeeds() []string {
	selected := make(chan []string, 1)
	n.loop.Post(func() { selected <- n.selectSeeds() })
	return <-selected
}

func (n *Node) selectSeeds() (selected []string) {
	unreachableIDs := n.listUnreachablePeers()
	if n.isExcluded() || len(unreachableIDs) == 0 && len(n.view) > 1 {
		return nil
	}
	seeds := slices.Clone(n.config.JoinAddresses)
	for _, founder := range n.config.InitialNodes {
		if slices.Contains(unreachableIDs, founder.Id) && founder.Address != n.directory.GetNode(founder.Id).GetAddress() {
			selected = append(selected, founder.Address)
		} else if founder.Id != n.id && !n.directory.IsRemoved(founder.Id) {
			seeds = append(seeds, founder.Address)
		}
	}
	for range min(randomSeedCount, len(seeds)) {
		index := int(n.Runtime.GetRandom() % uint64(len(seeds)))
		selected = append(selected, seeds[index])
		seeds = slices.Delete(seeds, index, index+1)
	}
	return selected
}

// HandleSeedEntries merges the node entries of a seed, and introduces this node to it.
func (n *Node) HandleSeedEntries(seedID uint64, entries []*api.NodeInfo) {
	n.loop.Post(func() {
		if seedID == n.id || n.isExcluded() || n.directory.IsRemoved(seedID) {
			return
		}
		// A seed also answers a superseded process, which must not supersede its successor's
		// entry: clients would keep that address. A peer that admits this one sends the entry.
		entries = slices.DeleteFunc(entries, func(entry *api.NodeInfo) bool { return entry.Id == n.id && !entry.Removed })
		n.handleDirectoryUpdate(seedID, &peerpb.DirectoryUpdate{Nodes: entries})
		if self := n.directory.GetNode(n.id); self != nil && !n.view[seedID].IsReachable {
			n.sendNodeEntry(seedID, self)
		}
	})
}
