package node

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// GetFormats returns the format versions that the node supports.
func (c Config) GetFormats() *api.FormatRange {
	return &api.FormatRange{Min: format.MinStoredVersion, Max: cmp.Or(c.MaxFormatVersion, format.LatestVersion)}
}

// CountMembers returns the number of nodes in the directory that are not removed.
func (n *Node) CountMembers() int { return len(n.directory.ListNodes()) }

// publishSelf adds a new entry for this node if the directory's has another
// address or zone, or a format version below formatVersion.
func (n *Node) publishSelf(formatVersion uint32) {
	known, self := n.directory.GetNode(n.id), n.config.Node
	updated := &api.NodeInfo{
		Id: n.id, Address: self.Address, Zone: cmp.Or(self.Zone, known.GetZone()),
		FormatVersion: max(formatVersion, known.GetFormatVersion()),
	}
	if known.GetAddress() != updated.Address || known.Zone != updated.Zone || known.FormatVersion != updated.FormatVersion {
		// The wall time keeps a node with an old disk from reusing a generation.
		updated.Generation = max(known.GetGeneration()+1, uint64(max(n.Runtime.GetWallTime(), 0)))
		n.directory.AddNode(updated)
	}
}

// checkMembership returns why this node cannot be a member, if it cannot.
func (n *Node) checkMembership() error {
	if n.directory.IsRemoved(n.id) {
		return api.NewRemovedError(n.id)
	}
	return n.config.GetFormats().CheckVersion(n.id, max(n.directory.GetFormatVersion(), n.GetClusterRecord().GetMinFormatVersion()))
}

// applyMembership acts on changed node entries.
func (n *Node) applyMembership(formatVersion uint32) {
	n.publishSelf(formatVersion)
	if err := n.checkMembership(); err != nil {
		n.exclude(err)
		return
	}
	// A node with an old disk has missed the controller's announcement.
	n.requireFormatVersion(n.directory.GetFormatVersion(), func(error) {})
}

// exclude ends the node's part in the cluster.
func (n *Node) exclude(err error) {
	if !n.exclusion.CompareAndSwap(nil, &err) {
		return
	}
	n.completeEchoWaiters()
	n.saveDirectory()
	n.Runtime.Go(func() {
		n.Engine.Flush()
		if n.directory.IsRemoved(n.id) {
			n.Logger.Warn("the node has left the cluster and can be stopped", "reason", err)
		} else if n.config.Fatal != nil {
			n.config.Fatal(err)
		}
	})
}

func (n *Node) isExcluded() bool { return n.exclusion.Load() != nil }

// gatedNetwork silences the replicas of an excluded node.
type gatedNetwork struct {
	env.Network
	node *Node
}

func (g gatedNetwork) GetSender(nodeID uint64, class env.Class) env.Sender {
	if g.node.isExcluded() {
		return discardingSender{}
	}
	return g.Network.GetSender(nodeID, class)
}

type discardingSender struct{}

func (discardingSender) Send(proto.Message) {}
func (discardingSender) Flush()             {}

// newExclusionResponse sends a client with stale routes to other replicas.
func (n *Node) newExclusionResponse(request *api.Request) *api.Response {
	response := newRefusal("%v", *n.exclusion.Load())
	if request.PartitionId != 0 {
		response.Error.Code, response.Error.Route = api.ErrorCode_ERROR_CODE_NOT_LEADER, n.directory.GetRoute(request.PartitionId)
	}
	return response
}

// handleRemovedPeer tells a node of its removal, which it may have missed.
func (n *Node) handleRemovedPeer(nodeID uint64, message *peerpb.PeerMessage) {
	if message.GetPing() != nil {
		removed := api.NewRemovedNode(nodeID, n.directory.GetFormatVersion())
		n.sendDirectoryUpdate(nodeID, env.ClassControl, &peerpb.DirectoryUpdate{Nodes: []*api.NodeInfo{removed}})
	}
	// An introduction supplies the address, if this node has restarted since.
	for _, node := range message.GetDirectoryUpdate().GetNodes() {
		if node.Id == nodeID {
			n.setAddress(node)
		}
	}
}

func (n *Node) handleAnnounce(announce *api.Announce, respond func(*api.Response)) {
	if err := n.config.GetFormats().CheckVersion(n.id, announce.FormatVersion); err != nil {
		respond(newRefusal("%v", err))
		return
	}
	if announce.RequiredFormatVersion != 0 {
		n.requireFormatVersion(announce.RequiredFormatVersion, newErrorResponder(respond))
		return
	}
	if announce.Upgrade != nil {
		n.handleUpgrade(announce.Upgrade, respond)
		return
	}
	if n.requiresIdentity(announce.FormatVersion) {
		respond(newRefusal("node %d needs the cluster identity before format version %d", n.id, announce.FormatVersion))
		return
	}
	if announce.Policy != nil && !n.directory.IsActive(format.ClusterPolicy) {
		respond(newRefusal("node %d needs format version %d for a policy", n.id, format.ClusterPolicy))
		return
	}
	n.directory.AddPolicy(announce.Policy)
	for _, id := range announce.RemovedNodeIds {
		n.directory.AddNode(api.NewRemovedNode(id, n.directory.GetFormatVersion()))
	}
	n.applyMembership(announce.FormatVersion)
	n.saveDirectory()
	n.Runtime.Go(func() {
		n.Engine.Flush()
		respond(&api.Response{})
	})
}

// handleLeave checks that the node is empty and removes it in one step. A report
// from earlier would not do: a manual move may have made the node a voter since.
func (n *Node) handleLeave(nodeID uint64, respond func(*api.Response)) {
	if partitions, _ := n.replicas.ListDescriptors(); nodeID != n.id || len(partitions) > 0 || n.isFenced.Swap(true) {
		respond(newRefusal("node %d, with %d replicas, cannot leave as node %d now", n.id, len(partitions), nodeID))
		return
	}
	// The collection sees every replica that a message from before the fence created.
	n.replicas.CollectStatus(func(replicas []*api.ReplicaStatus) {
		n.loop.Post(func() {
			defer n.isFenced.Store(false)
			if len(replicas) > 0 {
				respond(newRefusal("node %d has just received a replica", n.id))
			} else {
				n.handleAnnounce(&api.Announce{RemovedNodeIds: []uint64{n.id}}, respond)
			}
		})
	})
}
