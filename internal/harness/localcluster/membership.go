package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// AddNode joins a node with the next ID to the running cluster, and returns it once
// the others know it. It gets the cluster's ServerArguments, followed by arguments.
// Neither AddNode nor MarkRemoved may run concurrently with other methods.
func (c *Cluster) AddNode(ctx context.Context, arguments ...string) (Node, error) {
	lock, err := c.lockAndReload()
	if err != nil {
		return Node{}, err
	}
	defer lock.Close()
	last := c.Nodes[len(c.Nodes)-1]
	node, err := c.defineNode(last.ID+1, last.Arguments[0])
	if err != nil {
		return node, err
	}
	node.Arguments = slices.Concat(node.Arguments, []string{"--join", strings.Join(c.GetEndpoints(), ",")}, c.ServerArguments, arguments)
	if err := c.startNode(ctx, &node); err != nil {
		return node, err
	}
	c.Nodes = append(c.Nodes, node)
	if _, err := c.getStatus(ctx, &node); transport.IsWaiting(err) {
		err = errors.Join(err, c.Kill(node.ID))
		c.Nodes = c.Nodes[:len(c.Nodes)-1]
		return node, err
	}
	if err := c.saveLocked(); err != nil {
		return node, err
	}
	ctx, cancel := newStartContext(ctx)
	defer cancel(nil)
	return node, waitUntil(ctx, func(ctx context.Context) error { return c.checkKnown(ctx, node.ID) })
}

// checkKnown fails if a node answers without listing id.
func (c *Cluster) checkKnown(ctx context.Context, id uint64) error {
	const responseTimeout = time.Second
	request := &api.Request{Id: 1, Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: api.MetadataPartitionID}}}
	for _, member := range c.ListMembers() {
		callContext, cancel := context.WithTimeout(ctx, responseTimeout)
		response, err := c.callNode(callContext, &member, request)
		cancel()
		if err == nil && !slices.ContainsFunc(response.GetRoutes().GetNodes(), func(node *api.NodeInfo) bool { return node.Id == id }) {
			return fmt.Errorf("node %d does not know node %d", member.ID, id)
		}
	}
	return ctx.Err()
}

// MarkRemoved records that a node was decommissioned, so that Start skips it.
func (c *Cluster) MarkRemoved(id uint64) error {
	lock, err := c.lockAndReload()
	if err != nil {
		return err
	}
	defer lock.Close()
	for index := range c.Nodes {
		if c.Nodes[index].ID == id {
			c.Nodes[index].IsRemoved = true
		}
	}
	return c.saveLocked()
}

// ListMembers returns the nodes that are not removed.
func (c *Cluster) ListMembers() []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.IsRemoved })
}

// lockAndReload adopts the nodes that other processes have added or removed.
func (c *Cluster) lockAndReload() (*os.File, error) {
	lock, err := lockDirectory(c.Directory)
	if err != nil {
		return nil, err
	}
	current, err := Load(c.Directory)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	c.Nodes = current.Nodes
	return lock, nil
}
