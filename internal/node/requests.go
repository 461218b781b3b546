package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
)

// maxLeaderHints keeps an answer below 2.5 MB. It is far above a node's replica count.
const maxLeaderHints = 1 << 16

// handleNodeRequest runs on the caller's goroutine. A route lookup is answered
// right there, so a storm of them never reaches an event loop.
func (n *Node) handleNodeRequest(request *api.Request, client env.Sender) {
	respond := func(response *api.Response) {
		if response.Id = request.Id; request.Id != 0 {
			client.Send(response)
			client.Flush()
		}
	}
	if n.isExcluded() {
		respond(n.newExclusionResponse(request))
		return
	}
	if requests.Describe(request).Handler == requests.HandlerRecovery {
		n.replicas.HandleRecoveryRequest(request, respond)
		return
	}
	switch body := request.Body.(type) {
	case *api.Request_GetRoutes:
		if body.GetRoutes.IsLeaderWatch() {
			n.replicas.LeaderChanges.HandleWatch(body.GetRoutes.GetAfterLeaderVersion(), func(routes *api.Routes) { respond(&api.Response{Routes: routes}) })
			return
		}
		respond(&api.Response{Routes: n.getRoutes(body.GetRoutes), ExpiryBound: n.getExpiryBound()})
	case *api.Request_RenewLease:
		if response := n.renewLease(body.RenewLease, client); response != nil {
			respond(response)
		}
	case *api.Request_GetNodeStatus:
		respond := n.addLoads(body.GetNodeStatus, selectStatusPage(body.GetNodeStatus.GetMinPartitionId(), respond))
		if body.GetNodeStatus.GetLoadOnly() {
			respond(&api.Response{NodeStatus: &api.NodeStatus{Node: n.directory.GetNode(n.id)}})
			return
		}
		n.loop.Post(func() { n.respondWithStatus(body.GetNodeStatus, n.addDiagnostics(body.GetNodeStatus, respond)) })
	case *api.Request_Bootstrap:
		respond(&api.Response{BootstrapState: &api.BootstrapState{NodeId: n.id, Record: n.GetClusterRecord()}})
	case *api.Request_Drain:
		n.loop.Post(func() { n.handleFencedDrain(body.Drain, selectStatusPage(body.Drain.MinPartitionId, respond)) })
	case *api.Request_Announce:
		n.loop.Post(func() { n.handleAnnounce(body.Announce, respond) })
	case *api.Request_Leave:
		n.loop.Post(func() { n.handleLeave(body.Leave.NodeId, respond) })
	case *api.Request_AcceptLoss:
		// The data directory already excludes the builds that would misread a loss.
		respond(&api.Response{})
	case *api.Request_GetDigest:
		n.replicas.HandleDigestRequest(body.GetDigest, respond)
	case *api.Request_FindSplitKey:
		n.Runtime.Go(func() { respond(n.handleFindSplitKey(body.FindSplitKey.PartitionId)) })
	default:
		respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "request %T needs a partition_id", body))
	}
}

func newRefusal(format string, arguments ...any) *api.Response {
	return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, format, arguments...)
}

func (n *Node) getRoutes(request *api.GetRoutes) *api.Routes {
	if request.LocalLeaders {
		// The list includes every change up to a version that is read before it.
		version := n.replicas.LeaderChanges.GetVersion()
		leaders := n.directory.ListLeaders(maxLeaderHints)
		if len(leaders) == maxLeaderHints {
			version = 0
		}
		return &api.Routes{Leaders: leaders, LeaderVersion: version}
	}
	routes := &api.Routes{Nodes: n.directory.ListNodeEntries()}
	if request.PartitionId == 0 {
		routes.Routes = n.directory.ListRoutePage(request.Start, request.End)
		return routes
	}
	route := n.directory.GetRoute(request.PartitionId)
	if route != nil {
		routes.Routes = []*api.Route{route}
	}
	if request.PartitionId != api.MetadataPartitionID {
		routes.Nodes = nil
		for _, id := range route.GetPartition().ListReplicas() {
			if node := n.directory.GetNode(id); node != nil {
				routes.Nodes = append(routes.Nodes, node)
			}
		}
	}
	return routes
}

// recordTransfer lets the balancer respect a leader that was chosen by request.
func (n *Node) recordTransfer(partitionID uint64) {
	if n.directory.GetRoute(partitionID) != nil {
		n.loop.Post(func() { n.transferTimes[partitionID] = n.loop.Now() })
	}
}

func (n *Node) respondWithStatus(request *api.GetNodeStatus, respond func(*api.Response)) {
	recoveryLock := n.replicas.GetRecoveryLock()
	n.replicas.CollectStatus(func(replicas []*api.ReplicaStatus) {
		n.loop.Post(func() {
			response := &api.Response{NodeStatus: n.buildStatus(replicas, request.GetLeadersOnly())}
			response.NodeStatus.RecoveryLock = recoveryLock
			if request.GetWithSizes() {
				n.fillSizes(response.NodeStatus.Replicas, func() { respond(response) })
			} else {
				respond(response)
			}
		})
	})
}

func (n *Node) buildStatus(replicas []*api.ReplicaStatus, hasLeadersOnly bool) *api.NodeStatus {
	status := &api.NodeStatus{
		Node: n.directory.GetNode(n.id), Formats: n.config.GetFormats(), LeaderCount: uint32(n.GetLeaderCount()),
		Draining: n.detector.Self.IsDraining, FormatVersion: n.directory.GetFormatVersion(), RequiredFormatVersion: n.GetClusterRecord().GetMinFormatVersion(),
		Stalled: n.detector.Self.IsStalled || n.detector.Self.IsDiskFull(), DiskState: n.detector.Self.DiskState, Degradation: n.detector.GetDegradation(),
		ClusterIdentity: n.GetClusterRecord().GetIdentity(), Lineage: n.GetClusterRecord().GetLineage(), LacksReplicas: n.lacksReplicas,
		UnreachableIds: n.listUnreachablePeers(), Policy: n.directory.GetPolicy(), Incarnation: n.detector.Self.Incarnation,
	}
	for _, replica := range replicas {
		if replica.AwaitsSplit {
			status.SplitAwaitingIds = append(status.SplitAwaitingIds, replica.Route.Partition.Id)
		}
	}
	if hasLeadersOnly {
		replicas = slices.DeleteFunc(replicas, func(replica *api.ReplicaStatus) bool { return replica.Route.LeaderId != n.id })
		status.Counters = map[string]uint64{
			metrics.RequestsShed.GetName():          n.metrics.Get(metrics.RequestsShed),
			metrics.SaturatedMicroseconds.GetName(): n.metrics.Get(metrics.SaturatedMicroseconds),
		}
	} else {
		status.Counters = n.metrics.Snapshot()
		status.MisplacedCount = n.countMisplacedPartitions(replicas)
	}
	for _, replica := range replicas {
		if transferTime, found := n.transferTimes[replica.Route.Partition.Id]; found {
			replica.TransferAgeMs = new(uint64((n.loop.Now() - transferTime).Milliseconds()))
		}
	}
	slices.SortFunc(replicas, func(a, b *api.ReplicaStatus) int { return cmp.Compare(a.Route.Partition.Id, b.Route.Partition.Id) })
	status.Replicas = replicas
	return status
}

func (n *Node) handleDrain(isEnabled bool, respond func(*api.Response)) {
	if !isEnabled && n.drainCheck != nil {
		n.endDrainCheck(newRefusal("node %d was undrained before its drain began", n.id))
	}
	if !isEnabled || n.isDrained {
		n.setDrained(isEnabled, respond)
		return
	}
	n.checkDrain(func(refusal *api.Response) {
		if refusal != nil {
			respond(refusal)
		} else {
			n.setDrained(true, respond)
		}
	})
}

func (n *Node) setDrained(isEnabled bool, respond func(*api.Response)) {
	n.isDrained = isEnabled
	announceTime := n.loop.Now()
	n.announceDrain()
	finish := func() { n.respondWithStatus(nil, respond) }
	n.replicas.SaveDraining(isEnabled, func() {
		n.loop.Post(func() {
			if isEnabled {
				finish()
				return
			}
			// A leader that has not heard of an undrain would refuse a switch to this node.
			n.echoWaiters = append(n.echoWaiters, echoWaiter{announceTime, finish})
			n.completeEchoWaiters()
		})
	})
}

// echoWaiter waits until the reachable peers have received a ping from sendTime or later.
type echoWaiter struct {
	sendTime time.Duration
	done     func()
}

func (n *Node) completeEchoWaiters() {
	for len(n.echoWaiters) > 0 && (n.isExcluded() || n.detector.HavePeersEchoed(n.echoWaiters[0].sendTime)) {
		done := n.echoWaiters[0].done
		n.echoWaiters = n.echoWaiters[1:]
		done()
	}
}
