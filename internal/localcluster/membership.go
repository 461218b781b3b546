package localcluster

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
)

// AddNode joins a node with the next ID to the running cluster, and returns it once
// it answers. It gets the cluster's ServerArguments, followed by arguments. Neither
// AddNode nor MarkRemoved may run concurrently with other methods.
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
	return node, c.saveLocked()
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
