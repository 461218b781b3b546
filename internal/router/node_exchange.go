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

// ExchangeWithNodes sends each of requests once, in parallel, and merges the responses into the cache. It
// returns those that have had neither a response nor a failure within timeout.
func (r *Router) ExchangeWithNodes(ctx context.Context, requests []NodeRequest, timeout time.Duration) (unanswered []NodeRequest) {
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	isPending, pendingCount := make([]bool, len(requests)), 0
	for index, request := range requests {
		if address := r.cache.getAddress(request.NodeID); address != "" {
			mailbox.Send(address, uint64(index), request.Request)
			isPending[index], pendingCount = true, pendingCount+1
		}
	}
	for deadline := r.platform.GetMonotonicTime() + timeout; pendingCount > 0; pendingCount-- {
		delivery, ok := mailbox.Receive(ctx, max(deadline-r.platform.GetMonotonicTime(), 0))
		if !ok {
			break
		}
		if isPending[delivery.Tag] = false; delivery.Response != nil {
			r.observeResponse(delivery.Response)
		}
	}
	for index, request := range requests {
		if isPending[index] {
			unanswered = append(unanswered, request)
		}
	}
	return unanswered
}

// SendOneWayToNode sends request without a response, if the node's address is known.
func (r *Router) SendOneWayToNode(nodeID uint64, request *api.Request) {
	if address := r.cache.getAddress(nodeID); address != "" {
		r.network.SendOneWay(address, request)
	}
}
