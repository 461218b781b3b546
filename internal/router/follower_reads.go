package router

import (
	"context"
	"slices"
	"sync"

	"github.com/handoffdb/handoffdb/api"
)

// FollowerReads sends the reads of one named snapshot to followers. It is safe for concurrent use.
type FollowerReads struct {
	router *Router
	// silentNodeIDs holds the nodes that have left a read unanswered. They get no further one.
	silentNodeIDs sync.Map
}

// NewFollowerReads returns a FollowerReads that knows no silent node.
func (r *Router) NewFollowerReads() *FollowerReads { return &FollowerReads{router: r} }

// TryRead sends the Read that newRequest builds to one random follower of the partition of key.
// It returns nil unless that follower answers with rows, and the caller then asks the leader.
func (f *FollowerReads) TryRead(ctx context.Context, key []byte, newRequest func(span *api.Descriptor) *api.Request) *api.ReadResult {
	r := f.router
	span, err := r.Lookup(ctx, key, 0)
	if err != nil {
		return nil
	}
	route := r.GetRoute(span.Id)
	nodeIDs := slices.DeleteFunc(slices.Clone(route.Partition.GetVoters()), func(nodeID uint64) bool {
		_, isSilent := f.silentNodeIDs.Load(nodeID)
		return isSilent || nodeID == route.LeaderId || r.cache.getAddress(nodeID) == ""
	})
	if len(nodeIDs) == 0 {
		return nil
	}
	nodeID, request := nodeIDs[r.platform.GetRandom()%uint64(len(nodeIDs))], newRequest(span)
	request.PartitionId, request.RangeGeneration, request.Permit = span.Id, span.RangeGeneration, api.Permit_PERMIT_EXEMPT
	request.GetRead().AllowsFollower, request.TimeoutMs = true, api.ConvertToMilliseconds(minResendInterval)
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(r.cache.getAddress(nodeID), 0, request)
	delivery, isDelivered := mailbox.Receive(ctx, minResendInterval)
	if !isDelivered && ctx.Err() == nil {
		f.silentNodeIDs.Store(nodeID, true)
	}
	r.observeResponse(delivery.Response)
	return delivery.Response.GetResult()
}
