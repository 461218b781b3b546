package node

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/env"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// handleNodeRequest runs on the caller's goroutine. A route lookup is answered
// right there, so a storm of them never reaches an event loop.
func (n *Node) handleNodeRequest(request *api.Request, client env.Sender) {
	respond := func(response *api.Response) {
		if response.Id = request.Id; request.Id != 0 {
			client.Send(response)
			client.Flush()
		}
	}
	switch body := request.Body.(type) {
	case *api.Request_GetRoutes:
		respond(&api.Response{Routes: n.getRoutes(body.GetRoutes)})
	case *api.Request_GetNodeStatus:
		n.loop.Post(func() { n.respondWithStatus(respond) })
	case *api.Request_Drain:
		n.loop.Post(func() { n.handleDrain(body.Drain.Enabled, respond) })
	default:
		respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "request %T needs a partition_id", body))
	}
}

func (n *Node) getRoutes(request *api.GetRoutes) *api.Routes {
	routes := &api.Routes{Nodes: n.directory.ListNodes()}
	if request.PartitionId == 0 {
		routes.Routes = n.directory.ListRoutes(request.Start, request.End, api.MaxRoutesPerResponse)
	} else if route := n.directory.GetRoute(request.PartitionId); route != nil {
		routes.Routes = []*api.Route{route}
	}
	return routes
}

func (n *Node) respondWithStatus(respond func(*api.Response)) {
	status := &api.NodeStatus{Node: n.directory.GetNode(n.id), Draining: n.detector.Self.IsDraining}
	n.replicas.CollectStatus(func(replicas []*api.ReplicaStatus) {
		slices.SortFunc(replicas, func(a, b *api.ReplicaStatus) int { return int(a.Route.Partition.Id - b.Route.Partition.Id) })
		status.Replicas, status.LeaderCount, status.Counters = replicas, uint32(n.GetLeaderCount()), n.metrics.Snapshot()
		respond(&api.Response{NodeStatus: status})
	})
}

func (n *Node) handleDrain(isEnabled bool, respond func(*api.Response)) {
	if isEnabled && !n.isDrained {
		if refusal := n.checkDrain(); refusal != nil {
			respond(refusal)
			return
		}
	}
	n.isDrained = isEnabled
	n.announceDrain()
	storage.SaveDraining(n.Engine, isEnabled)
	n.Runtime.Go(func() {
		n.Engine.Flush()
		n.loop.Post(func() { n.respondWithStatus(respond) })
	})
}

// checkDrain refuses a drain if stopping this node would leave a partition
// without a majority.
func (n *Node) checkDrain() (refusal *api.Response) {
	partitions, _ := n.replicas.ListDescriptors()
	for _, partition := range partitions {
		remaining := slices.DeleteFunc(slices.Clone(partition.Voters), func(id uint64) bool { return id == n.id || !n.view[id].AcceptsLeaders() })
		if partition.HasVoter(n.id) && len(remaining) <= len(partition.Voters)/2 {
			return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED,
				"draining node %d would cost partition %d its majority: of voters %v, only %v would be healthy and undrained",
				n.id, partition.Id, partition.Voters, remaining)
		}
	}
	return nil
}
