package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// startTimeout allows for the replay of a long log on a busy machine.
	startTimeout = 2 * time.Minute
	// The interval between two checks grows with the time already waited, since
	// the status of a large cluster is expensive.
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

// newStartContext returns a context that ends after startTimeout.
func newStartContext(parent context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(startTimeout, func() { cancel(fmt.Errorf("not ready after %v", startTimeout)) })
	context.AfterFunc(ctx, func() { timer.Stop() })
	return ctx, cancel
}

// waitUntil repeats check until it succeeds or ctx ends.
func waitUntil(ctx context.Context, check func(context.Context) error) error {
	startTime := time.Now()
	var lastErr error
	for {
		err := check(ctx)
		if _, isRefused := errors.AsType[*transport.RefusedError](err); err == nil || isRefused && !transport.IsWaiting(err) {
			return err
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		if wait.Sleep(ctx, min(minPollInterval+time.Since(startTime)/20, maxPollInterval)) != nil {
			return errors.Join(context.Cause(ctx), lastErr)
		}
	}
}

// checkLeaders succeeds if all nodes answer, every partition has a leader, and no
// replica is recovering, so that the cluster already tolerates a failure.
func (c *Cluster) checkLeaders(ctx context.Context) error {
	hasLeader := map[uint64]bool{1: false}
	for index := range c.Nodes {
		if c.Nodes[index].IsRemoved {
			continue
		}
		status, err := c.getStatus(ctx, &c.Nodes[index])
		if err != nil {
			return err
		}
		for _, replica := range status.GetReplicas() {
			id := replica.GetRoute().GetPartition().GetId()
			if replica.State == api.ReplicaState_REPLICA_STATE_RECOVERING {
				return fmt.Errorf("node %d is recovering partition %d: %s", c.Nodes[index].ID, id, replica.Detail)
			}
			hasLeader[id] = hasLeader[id] || replica.State == api.ReplicaState_REPLICA_STATE_LEADER
		}
	}
	for id, isLed := range hasLeader {
		if !isLed {
			return fmt.Errorf("partition %d has no leader", id)
		}
	}
	return nil
}

func (c *Cluster) getStatus(ctx context.Context, node *Node) (*api.NodeStatus, error) {
	response, err := c.callNode(ctx, node, &api.Request{Id: 1, Body: &api.Request_GetNodeStatus{GetNodeStatus: &api.GetNodeStatus{}}})
	return response.GetNodeStatus(), err
}

func (c *Cluster) callNode(ctx context.Context, node *Node, request *api.Request) (*api.Response, error) {
	conn, err := transport.Dial(ctx, node.Address, transport.DialOptions{TLS: c.adminTLS, ClusterID: c.ID, NodeID: node.ID})
	if err != nil {
		return nil, fmt.Errorf("node %d: %w", node.ID, err)
	}
	defer conn.Close()
	response, err := conn.Exchange(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("node %d: %w", node.ID, err)
	}
	if response.Error != nil {
		return nil, fmt.Errorf("node %d: %s", node.ID, response.Error.Message)
	}
	return response, nil
}
