package router

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// leaderQueryTimeout bounds the wait for a node's leaders. It allows for a dial
// with one lost packet.
const leaderQueryTimeout = 3 * time.Second

// Preload fetches all routes, and connects to every node. After an error, the cache
// keeps what the other nodes reported.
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
		mailbox.Send(node.Address, node.Id, newRoutesRequest(&api.GetRoutes{PartitionId: api.MetadataPartitionID}))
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
		answerCount++
	}
	if lastFailure != nil {
		return fmt.Errorf("%d of %d nodes reported their leaders: %w", answerCount, len(nodes), lastFailure)
	}
	return nil
}
