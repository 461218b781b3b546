package router

import (
	"context"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// NodeRequest is a request to a node itself.
type NodeRequest struct {
	NodeID  uint64
	Request *api.Request
}

// ExchangeWithNodes sends each of requests once, and merges the responses into the cache until deadline.
func (r *Router) ExchangeWithNodes(ctx context.Context, requests []NodeRequest, deadline time.Duration) {
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	for _, request := range requests {
		if address := r.cache.getAddress(request.NodeID); address != "" {
			mailbox.Send(address, 0, request.Request)
		}
	}
	for now := r.platform.GetMonotonicTime(); now < deadline && ctx.Err() == nil; now = r.platform.GetMonotonicTime() {
		if delivery, _ := mailbox.Receive(ctx, deadline-now); delivery.Response != nil {
			r.observeResponse(delivery.Response)
		}
	}
}

// SendOneWayToNode sends request without a response, if the node's address is known.
func (r *Router) SendOneWayToNode(nodeID uint64, request *api.Request) {
	if address := r.cache.getAddress(nodeID); address != "" {
		r.network.SendOneWay(address, request)
	}
}
