package router

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// A node knows the leaders only of its own replicas, so the routes that it serves
// mostly lack them. A client therefore asks the nodes that redirect it.

// leaderQueryTimeout bounds the wait for a node's leaders. It allows for a dial with one lost packet.
const leaderQueryTimeout = 3 * time.Second

// handleRedirect fetches the leader changes of nodeID once that has redirected requests to two partitions. One
// redirect says nothing about other partitions, and is all that a short-lived client sees.
func (r *Router) handleRedirect(nodeID, partitionID uint64) {
	r.redirectCount.Add(1)
	r.watches.mutex.Lock()
	defer r.watches.mutex.Unlock()
	watch := r.watches.getWatchLocked(nodeID)
	if watch.redirectedID == 0 || watch.redirectedID == partitionID {
		watch.redirectedID = partitionID
		return
	}
	watch.redirectedID, watch.isRequested = 0, true
	r.startWatchLocked(nodeID)
}

// GetNodeID returns the node that has answered a completed call.
func (c *Call) GetNodeID() uint64 { return c.nodeID }

// ConfirmLeader caches nodeID, which has served the partition of route within a call to another
// partition. It does nothing if route, a result of GetRoute, has been replaced since.
func (r *Router) ConfirmLeader(route *api.Route, nodeID uint64) {
	if route.LeaderId == nodeID {
		return
	}
	if p := r.cache.findPartition(route.Partition.GetId()); p != nil {
		r.cache.confirmLeader(p, route, nodeID)
	}
}

// Preload fetches all routes, and asks every node for its leaders, which opens the
// connections. After an error, the cache keeps what the other nodes reported.
func (r *Router) Preload(ctx context.Context) error {
	if _, err := r.LookupRange(ctx, nil, nil, 0); err != nil {
		return err
	}
	return r.fetchLeaders(ctx, r.cache.listNodes())
}

// fetchLeaders asks nodes, in parallel, for the leaders of their replicas.
func (r *Router) fetchLeaders(ctx context.Context, nodes []*api.NodeInfo) error {
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	for _, node := range nodes {
		mailbox.Send(node.Address, node.Id, newRoutesRequest(&api.GetRoutes{LocalLeaders: true}))
	}
	deadline := r.platform.GetMonotonicTime() + leaderQueryTimeout
	var lastFailure error
	answerCount := 0
	for range nodes {
		delivery, ok := mailbox.Receive(ctx, deadline-r.platform.GetMonotonicTime())
		if !ok {
			lastFailure = cmp.Or(ctx.Err(), ErrDeadline)
			break
		}
		if err := getDeliveryError(delivery); err != nil {
			lastFailure = fmt.Errorf("node %d: %w", delivery.Tag, err)
			continue
		}
		r.cache.observeResponse(delivery.Response)
		r.watches.recordVersion(delivery.Tag, delivery.Response.GetRoutes().GetLeaderVersion())
		answerCount++
	}
	if lastFailure != nil {
		return fmt.Errorf("%d of %d nodes reported their leaders: %w", answerCount, len(nodes), lastFailure)
	}
	return nil
}
