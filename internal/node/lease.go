package node

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

// MaxBacklog is the result of GetBacklog above which client readers
// pause: some tens of milliseconds of work. Peers are never paused, since
// their messages complete the work that was already admitted.
const MaxBacklog = 4096

// maxChangedRouteCount bounds the response to a renewal. The next ones get the other routes.
const maxChangedRouteCount = 32

// renewLease returns the changed routes, from which the client learns where else to renew, or nil.
func (n *Node) renewLease(request *api.RenewLease, client env.Sender) *api.Response {
	if err := request.Validate(); err != nil {
		return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "%v", err)
	}
	var clientName string
	if named, isNamed := client.(env.NamedSender); isNamed {
		clientName = named.GetClientName()
	}
	n.leases.RenewLease(request, clientName, n.loop.ReadClock())
	changed := &api.Routes{}
	for index, partitionID := range request.PartitionIds {
		if len(changed.Routes) < maxChangedRouteCount && n.directory.GetRoute(partitionID).GetPartition().GetGeneration() > request.Generations[index] {
			routes := n.getRoutes(&api.GetRoutes{PartitionId: partitionID})
			changed.Routes, changed.Nodes = append(changed.Routes, routes.Routes...), append(changed.Nodes, routes.Nodes...)
		}
	}
	if len(changed.Routes) == 0 {
		return nil
	}
	return &api.Response{Routes: changed}
}

// PauseLease must precede a pause in the reading of a connection of sessionID, which is 0 if unknown.
// Its renewal may be in the socket until resume is called. Both are safe for concurrent use.
func (n *Node) PauseLease(sessionID uint64) (resume func()) {
	n.leases.StartPause(sessionID)
	return func() { n.leases.EndPause(sessionID, n.loop.ReadClock()) }
}
