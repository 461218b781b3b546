package e2e

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// moveNodes stops all nodes, replaces addresses in all their flags, and starts them again.
// newAddresses is keyed by node ID. whileStopped may be nil.
func (c *testCluster) moveNodes(newAddresses map[uint64]string, whileStopped func()) {
	c.t.Helper()
	c.requireSuccess(c.Stop())
	var pairs []string
	for nodeID, address := range newAddresses {
		pairs = append(pairs, c.Nodes[nodeID-1].Address, address)
	}
	replacer := strings.NewReplacer(pairs...)
	for index := range c.Nodes {
		node := &c.Nodes[index]
		node.Address = replacer.Replace(node.Address)
		for argumentIndex, argument := range node.Arguments {
			node.Arguments[argumentIndex] = replacer.Replace(argument)
		}
	}
	if whileStopped != nil {
		whileStopped()
	}
	for _, node := range c.Nodes {
		c.requireSuccess(c.Restart(node.ID))
	}
}

func (c *testCluster) listOtherAddresses() map[uint64]string {
	addresses := map[uint64]string{}
	for _, node := range c.Nodes {
		addresses[node.ID] = getOtherAddress(node.Address)
	}
	return addresses
}

// reconnect replaces the clients, once every node tells them the current addresses.
func (c *testCluster) reconnect() {
	c.t.Helper()
	for _, endpoint := range c.GetEndpoints() {
		config := c.GetClientConfig()
		config.Endpoints = []string{endpoint}
		c.waitUntil(endpoint+" knows all addresses", func() bool {
			operator, err := admin.Connect(c.ctx, config)
			c.requireSuccess(err)
			defer operator.Close()
			return !slices.ContainsFunc(c.Nodes, func(node localcluster.Node) bool {
				_, err := operator.GetNodeStatus(c.ctx, node.ID)
				return err != nil
			})
		})
	}
	c.attachToCluster()
}

func TestClusterRestartsAtNewAddresses(t *testing.T) {
	c := startDirectCluster(t, 3)
	for range 2 {
		_, err := c.AddNode(c.ctx)
		c.requireSuccess(err)
	}
	for from, to := range map[string]string{"1": "4", "2": "5"} {
		c.runCommand("partition", "move", "1", "--from", from, "--to", to)
	}
	c.commitRows(rows{"a": "1", "x": "1"})
	c.waitUntilHealthy()
	// The wiped founder takes its own entry from the new flags, with the founding generation.
	c.moveNodes(c.listOtherAddresses(), func() { c.requireSuccess(os.RemoveAll(c.getDataDirectory(1))) })
	c.reconnect()
	c.waitUntilHealthy()
	c.requireRows(rows{"a": "1", "x": "1"})
}

func TestRunningClientFollowsSwappedAddresses(t *testing.T) {
	c := startDirectCluster(t, 3)
	c.commitRows(rows{"a": "1", "x": "1"})
	c.moveNodes(map[uint64]string{1: c.Nodes[1].Address, 2: c.Nodes[2].Address, 3: c.Nodes[0].Address}, nil)
	c.commitRows(rows{"a": "2", "x": "2"})
	c.requireRows(rows{"a": "2", "x": "2"})
	c.reconnect()
	c.waitUntilHealthy()
}

func TestSoleFounderFindsWitnessAtNewAddress(t *testing.T) {
	c := startDirectCluster(t, 1)
	c.commitRows(rows{"a": "1"})
	witness, err := c.AddNode(c.ctx)
	arguments := c.Nodes[0].Arguments
	index := slices.Index(arguments, "--initial-nodes")
	arguments[index], arguments[index+1] = "--join", witness.Address
	c.requireSuccess(errors.Join(err, c.Restart(1)))
	c.moveNodes(c.listOtherAddresses(), nil)
	c.reconnect()
	c.requireRows(rows{"a": "1"})
}
