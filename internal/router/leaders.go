package router

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// A node knows the leaders only of its own replicas, so the routes that it serves
// mostly lack them. A client therefore asks the nodes that redirect it.

const (
	// leaderQueryTimeout bounds the wait for a node's leaders. It allows for a dial
	// with one lost packet.
	leaderQueryTimeout = 3 * time.Second
	// leaderQueryInterval spaces a client's queries to one node. It covers the
	// redirects that were in flight, and the answer.
	leaderQueryInterval = 50 * time.Millisecond
)

// redirectHistory decides when to ask a node for its leaders: once it has redirected
// requests to two partitions. One redirect says nothing about other partitions, and
// is all that a short-lived client sees.
type redirectHistory struct {
	mutex sync.Mutex
	nodes map[uint64]nodeRedirects
}

type nodeRedirects struct {
	// partitionID is that of the last redirect since the last query, or 0.
	partitionID   uint64
	nextQueryTime time.Duration
}

func (h *redirectHistory) recordRedirect(nodeID, partitionID uint64, now time.Duration) (shouldQuery bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	node := h.nodes[nodeID]
	shouldQuery = node.partitionID != 0 && node.partitionID != partitionID && now >= node.nextQueryTime
	if node.partitionID = partitionID; shouldQuery {
		node = nodeRedirects{nextQueryTime: now + leaderQueryInterval}
	}
	h.nodes[nodeID] = node
	return shouldQuery
}

// handleRedirect counts a redirect by nodeID, and may fetch that node's leaders in
// the background.
func (r *Router) handleRedirect(nodeID, partitionID uint64, now time.Duration) {
	r.redirectCount.Add(1)
	if !r.redirects.recordRedirect(nodeID, partitionID, now) {
		return
	}
	if address := r.cache.getAddress(nodeID); address != "" {
		r.platform.Go(func() {
			// After a failure, further redirects repeat the query.
			_ = r.fetchLeaders(context.Background(), &api.NodeInfo{Id: nodeID, Address: address})
		})
	}
}

// Preload fetches all routes, and asks every node for its leaders, which opens the
// connections. After an error, the cache keeps what the other nodes reported.
func (r *Router) Preload(ctx context.Context) error {
	if _, err := r.LookupRange(ctx, nil, nil, 0); err != nil {
		return err
	}
	return r.fetchLeaders(ctx, r.cache.listNodes()...)
}

// fetchLeaders asks nodes, in parallel, for the leaders of their replicas.
func (r *Router) fetchLeaders(ctx context.Context, nodes ...*api.NodeInfo) error {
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
