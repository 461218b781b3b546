// Package node assembles one HandoffDB node from its state machines: the
// replicas, the failure detector and the directory. It performs no I/O of its
// own, so the server and the simulator run the same code.
//
// The exported methods are safe for concurrent use. Node-wide state lives on a
// control loop, apart from the replicas' loops, so that their load does not
// delay pings.
package node

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/cluster/preference"
	"github.com/handoffdb/handoffdb/internal/cluster/wallclock"
	"github.com/handoffdb/handoffdb/internal/partition"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/purge"
)

// Config describes a node.
type Config struct {
	Node *api.NodeInfo
	// InitialNodes and SplitKeys describe the cluster at its founding, and must be
	// equal on all founding nodes. After the founding, only the addresses are used, as seeds.
	InitialNodes []*api.NodeInfo
	SplitKeys    [][]byte
	// JoinAddresses are nodes of a running cluster. A node without data joins them, and
	// a partition's only voter asks them whether its disk is current.
	JoinAddresses []string
	// SharedDirectory, if set, holds entries that the engine need not store. It lets
	// the nodes of a large simulation share the memory of their directories.
	SharedDirectory *directory.Directory
	// MaxFormatVersion, if not 0, replaces the build's maximum.
	MaxFormatVersion uint32
	// Fatal, if set, is called when the node learns that it does not support the
	// cluster's format version. The node has then stopped serving.
	Fatal func(error)
	// SaveClusterRecord, if set, is called off the loops before the node adopts an identity or a format version.
	SaveClusterRecord func(*api.ClusterRecord) error
	// TrustsWallClock makes the node date commits by its unclamped clock, and send that clock to no peer.
	// The simulator sets it to show that no safety property depends on the clamp (journal/wall-clock.md).
	TrustsWallClock bool
	// LoopCount is the number of event loops for replicas.
	LoopCount int
	Settings  partition.Settings
}

// Node is one run of a node. It implements env.Handler.
type Node struct {
	nodeenv.Environment
	id        uint64
	loop      *eventloop.Loop
	metrics   *metrics.Counters
	directory *directory.Directory
	replicas  *partition.ReplicaStore
	leases    lease.Table
	wallClock *wallclock.Clock
	config    Config
	record    atomic.Pointer[api.ClusterRecord]
	// exclusion is the reason for which the node no longer takes part in the cluster.
	exclusion atomic.Pointer[error]
	// isFenced keeps the node from receiving a replica while it is about to leave.
	isFenced atomic.Bool
	// sharedView is view, for other goroutines.
	sharedView atomic.Pointer[liveness.View]

	// The remaining fields belong to the control loop.
	detector        *liveness.Detector
	ranker          *preference.Ranker
	view            liveness.View
	gossip          gossip
	purgeAggregator *purge.Aggregator
	// maxWatermark is the highest known one of any partition. Only the control loop raises it.
	maxWatermark atomic.Int64
	// monitoredVersions are the versions of the replicas' descriptors and of the
	// directory from which the monitored peers were derived.
	monitoredVersions [2]uint64
	// transferTimes holds, by partition ID, when a TransferLeader last named this node.
	transferTimes map[uint64]time.Duration
	sizes         map[uint64]sizeEstimate
	// sizeRenewals holds the replicas whose old estimates are being renewed, in order.
	sizeRenewals []*api.ReplicaStatus
	// lacksReplicas is set from a start without descriptors until hasAllReplicas.
	lacksReplicas bool
	// adoptionWaiters is not empty while an identity is being saved.
	adoptionWaiters []func(error)
	echoWaiters     []echoWaiter
	// drainCheck is the check in progress, or nil.
	drainCheck *drainCheck
	// isDrained is the operator's persistent setting; isStopping lasts until exit.
	isDrained, isStopping bool
	drainFence            drainFence
}

// New loads a node from its log and its initialized engine, and starts it.
func New(config Config, environment nodeenv.Environment) (*Node, error) {
	n := &Node{
		Environment: environment, config: config, id: config.Node.Id, loop: environment.Runtime.NewLoop(),
		metrics:       &metrics.Counters{},
		transferTimes: make(map[uint64]time.Duration), sizes: make(map[uint64]sizeEstimate),
	}
	n.wallClock = wallclock.New(n.Runtime.GetWallTime, n.loop.ReadClock)
	n.record.Store(storage.LoadClusterRecord(n.Engine))
	n.loadDirectory()
	n.lacksReplicas = n.directory.GetRoute(api.MetadataPartitionID) == nil
	err := n.checkMembership()
	if err != nil {
		return nil, err
	}
	environment.Network = gatedNetwork{n.Network, n}
	n.replicas, err = partition.NewReplicaStore(partition.Config{
		Environment: environment, NodeID: n.id, LoopCount: config.LoopCount, Settings: config.Settings,
		Directory: n.directory, Metrics: n.metrics, Leases: &n.leases, GetClampedTime: n.wallClock.GetTime, ClockPeak: &n.wallClock.Peak, JoinAddresses: config.JoinAddresses,
	})
	if err != nil {
		return nil, fmt.Errorf("load the replicas of node %d: %w", n.id, err)
	}
	n.publishClusterTag()
	n.isDrained = storage.LoadDraining(n.Engine)
	n.detector = liveness.NewDetector(n.id, n.Runtime.GetRandom()|1, config.Settings.DeadTimeout, n.sendPing)
	n.detector.GetHandshakeRoundTrip = n.Network.GetRoundTrip
	n.drainFence.version = n.detector.Self.Incarnation >> 1
	n.ranker = preference.NewRanker(n.directory)
	n.loop.Post(n.tick)
	n.startPurgeAggregator()
	return n, nil
}

// HandleRequest implements env.Handler.
func (n *Node) HandleRequest(request *api.Request, client env.Sender) {
	if request.PartitionId == 0 || n.isExcluded() {
		n.handleNodeRequest(request, client)
		return
	}
	if request.GetTransferLeader().GetNodeId() == n.id {
		n.recordTransfer(request.PartitionId)
	}
	n.replicas.HandleRequest(request, client)
}

// HandlePeerMessage implements env.Handler.
func (n *Node) HandlePeerMessage(fromNodeID uint64, message *peerpb.PeerMessage) {
	if n.isExcluded() || n.isFenced.Load() && (message.GetRaft() != nil || message.GetRaftFrame() != nil || message.GetSnapshotOffer() != nil) {
		return
	}
	if frame := message.GetRaftFrame(); frame != nil {
		n.replicas.HandleRaftFrame(fromNodeID, frame)
		return
	}
	if message.PartitionId != 0 {
		n.replicas.HandlePeerMessage(fromNodeID, message)
		return
	}
	n.loop.Post(func() {
		if n.directory.IsRemoved(fromNodeID) {
			n.handleRemovedPeer(fromNodeID, message)
			return
		}
		switch body := message.Body.(type) {
		case *peerpb.PeerMessage_Ping:
			if !n.config.TrustsWallClock {
				n.wallClock.HandlePing(fromNodeID, body.Ping, n.detector.Self.Incarnation)
			}
			n.ranker.RecordUnreachable(fromNodeID, body.Ping.UnreachableIds)
			if n.detector.HandlePing(fromNodeID, body.Ping, n.loop.Now()) {
				n.publishView()
			}
			n.completeEchoWaiters()
			n.offerUpgrade(fromNodeID, body.Ping)
			n.pullDirectory(fromNodeID, body.Ping)
		case *peerpb.PeerMessage_DirectoryPull:
			n.handleDirectoryPull(fromNodeID, body.DirectoryPull)
		case *peerpb.PeerMessage_DirectoryUpdate:
			n.handleDirectoryUpdate(fromNodeID, body.DirectoryUpdate)
		case *peerpb.PeerMessage_DrainQuery:
			n.handleDrainQuery(fromNodeID, body.DrainQuery)
		case *peerpb.PeerMessage_DrainReply:
			n.handleDrainReply(fromNodeID, body.DrainReply)
		case *peerpb.PeerMessage_PurgeReport:
			n.purgeAggregator.HandleReport(fromNodeID, body.PurgeReport)
		case *peerpb.PeerMessage_PurgeReply:
			n.handlePurgeReply(fromNodeID, body.PurgeReply)
		}
	})
}

// HandlePeerDisconnect implements env.Handler.
func (n *Node) HandlePeerDisconnect(nodeID uint64) {
	n.loop.Post(func() {
		n.detector.HandleDisconnect(nodeID, n.loop.Now())
		n.publishView()
	})
}

// GetLeaderCount returns the number of partitions that the node leads.
func (n *Node) GetLeaderCount() int { return n.replicas.GetLeaderCount() }

// IsMetadataLeader reports whether the node believes that it leads the metadata
// partition.
func (n *Node) IsMetadataLeader() bool {
	return !n.isExcluded() && n.directory.GetRoute(api.MetadataPartitionID).GetLeaderId() == n.id
}

// EstimateBacklog is GetBacklog, extrapolated from the event loop of partitionID.
func (n *Node) EstimateBacklog(partitionID uint64) int {
	return n.replicas.EstimateBacklog(partitionID) + n.loop.GetBacklog()
}

// GetBacklog returns the amount of input that the node has not yet processed.
func (n *Node) GetBacklog() int { return n.replicas.GetBacklog() + n.loop.GetBacklog() }

// GetRoute returns the directory's route of partitionID, or nil. It is safe for concurrent use.
func (n *Node) GetRoute(partitionID uint64) *api.Route { return n.directory.GetRoute(partitionID) }

// GetMetrics returns the node's counters.
func (n *Node) GetMetrics() *metrics.Counters { return n.metrics }

// GetClockOffset returns how far the node's wall clock is ahead of the median of the nodes' clocks.
func (n *Node) GetClockOffset() time.Duration { return n.wallClock.GetOffset() }

// GetClampedTime returns the wall time that the node gives to commits. It is safe for concurrent use.
func (n *Node) GetClampedTime() int64 { return n.wallClock.GetTime() }

func (n *Node) tick() {
	if n.isExcluded() {
		return
	}
	wallTime := n.Runtime.GetWallTime() // The delay of a timer counts from the start of this turn.
	n.updateMonitoredPeers()
	n.detector.Self.DiskState, n.detector.Self.IsDraining = n.Runtime.GetDiskState(), n.isDrained || n.isStopping
	n.detector.SampleCPU(n.Runtime.GetCPUUsage, n.loop.Now())
	progress := n.replicas.SampleProgress()
	n.leases.Tick(n.loop.Now())
	n.wallClock.UpdateMedian()
	n.detector.Tick(progress, n.loop.Now())
	n.loop.After(n.detector.PlanNextTick(wallTime), n.tick)
	n.publishView()
	for _, deadline := range n.detector.ListSilenceDeadlines() {
		n.loop.After(deadline-n.loop.Now(), n.expireSilentPeers)
	}
	n.tickGossip()
	n.lacksReplicas = n.lacksReplicas && !n.hasAllReplicas()
}

func (n *Node) expireSilentPeers() {
	n.detector.ExpireSilentPeers(n.loop.Now())
	n.publishView()
}

func (n *Node) announceDrain() {
	if !n.detector.Self.IsDraining && (n.isDrained || n.isStopping) {
		n.detector.RestartCPUSample(n.Runtime.GetCPUUsage(), n.loop.Now())
	}
	n.detector.Self.IsDraining, n.detector.Self.IsStopping = n.isDrained || n.isStopping, n.isStopping
	n.detector.PingPeers(n.loop.Now())
	n.publishView()
}

func (n *Node) publishView() {
	observed, _ := n.detector.UpdateView(n.loop.Now())
	if view, isChanged := n.ranker.RankView(observed, n.loop.Now()); isChanged {
		n.logViewChange(view)
		// The gossip neighbours depend on the view.
		n.view, n.monitoredVersions = view, [2]uint64{}
		n.sharedView.Store(&view)
		n.replicas.SetView(view)
		n.completeEchoWaiters()
	}
}

func (n *Node) logViewChange(view liveness.View) {
	for _, id := range slices.Sorted(maps.Keys(view)) {
		if peer := view[id]; peer.IsHealthy() != n.view[id].IsHealthy() {
			n.Logger.Info("node health changed", "peer_id", id, "reachable", peer.IsReachable, "stalled", peer.IsStalled)
		}
	}
	if isDegraded := view[n.id].IsDegraded; isDegraded && !n.view[n.id].IsDegraded {
		n.Logger.Warn("node is degraded, and gives up its leaders", "reason", n.detector.GetDegradation())
	} else if !isDegraded && n.view[n.id].IsDegraded {
		n.Logger.Info("node is no longer degraded")
	}
}

// updateMonitoredPeers monitors the nodes that share a partition with this one,
// and the gossip neighbours. A removed node that a descriptor still lists is
// monitored too, so that it is found dead and demoted. A member stays monitored while it is
// unreachable, so that the controller knows of a cut link after the last shared replica has left.
func (n *Node) updateMonitoredPeers() {
	directoryVersion, _ := n.directory.GetVersion()
	if n.monitoredVersions == [2]uint64{n.replicas.GetDescriptorVersion(), directoryVersion} {
		return
	}
	peerIDs, descriptorVersion := n.replicas.ListReplicaNodes()
	n.monitoredVersions = [2]uint64{descriptorVersion, directoryVersion}
	nodes := n.directory.ListNodes()
	n.wallClock.SetNodeCount(len(nodes))
	peerIDs = append(peerIDs, listGossipNeighbours(n.id, nodes, n.view)...)
	peerIDs = append(peerIDs, slices.DeleteFunc(n.listUnreachablePeers(), func(id uint64) bool { return n.directory.GetNode(id) == nil })...)
	slices.Sort(peerIDs)
	n.detector.SetMonitored(slices.Compact(peerIDs), n.loop.Now())
}

func (n *Node) sendPing(nodeID uint64, ping *peerpb.Ping) {
	ping.DirectoryVersion, ping.DirectoryDigest = n.directory.GetVersion()
	ping.LacksIdentity = n.lacksIdentity()
	if !n.config.TrustsWallClock {
		n.wallClock.FillPing(ping)
	}
	if n.ranker.HasPreference() {
		ping.UnreachableIds = n.listUnreachablePeers()
	}
	n.sendToPeer(nodeID, env.ClassControl, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_Ping{Ping: ping}})
}

func (n *Node) sendToPeer(nodeID uint64, class env.Class, message *peerpb.PeerMessage) {
	sender := n.Network.GetSender(nodeID, class)
	sender.Send(message)
	sender.Flush()
}
