package purge

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// testCluster has one partition on each node, with the node's ID. It delivers messages at once.
type testCluster struct {
	nodes       []*api.NodeInfo
	aggregators map[uint64]*Aggregator
	// A node in isDown neither runs nor receives. A partition in isStuck stays at its ResolvedBefore.
	isDown, isStuck map[uint64]bool
	resolvedBefore  map[uint64]int64
	expiryTimestamp int64
	// sentBytes holds what each node has sent.
	sentBytes map[uint64]int
}

func newTestCluster(nodeCount uint64) *testCluster {
	c := &testCluster{aggregators: map[uint64]*Aggregator{}, isDown: map[uint64]bool{}, isStuck: map[uint64]bool{}, resolvedBefore: map[uint64]int64{}, sentBytes: map[uint64]int{}}
	for id := uint64(1); id <= nodeCount; id++ {
		c.nodes = append(c.nodes, &api.NodeInfo{Id: id})
		c.aggregators[id] = NewAggregator(id, func(toID uint64, message *peerpb.PeerMessage) {
			switch c.sentBytes[id] += message.SizeVT(); {
			case c.isDown[toID]:
			case message.GetPurgeReport() != nil:
				c.aggregators[toID].HandleReport(id, message.GetPurgeReport())
			default:
				c.aggregators[toID].HandleReply(id, message.GetPurgeReply())
			}
		})
	}
	return c
}

// runSteps advances the expiry timestamp by 1 in each step, and checks every summary.
func (c *testCluster) runSteps(t *testing.T, count int) {
	for range count {
		c.expiryTimestamp++
		for _, node := range c.nodes {
			if c.isDown[node.Id] {
				continue
			}
			a := c.aggregators[node.Id]
			if a.summary != nil && !c.isStuck[node.Id] {
				c.resolvedBefore[node.Id] = max(c.resolvedBefore[node.Id], a.summary.MaxExpiryTimestamp)
			}
			a.RunStep(c.nodes, []Progress{{PartitionID: node.Id, ExpiryTimestamp: c.expiryTimestamp, ResolvedBefore: c.resolvedBefore[node.Id]}})
			for _, other := range c.nodes {
				if a.summary != nil && !a.summary.MayAsk(other.Id, c.resolvedBefore[other.Id]) {
					t.Fatalf("node %d has summary %+v, but partition %d is at %d", node.Id, a.summary, other.Id, c.resolvedBefore[other.Id])
				}
			}
		}
	}
}

func (c *testCluster) requireProgress(t *testing.T) {
	const stepCount, maxLag = 60, 20
	c.runSteps(t, stepCount)
	for id, a := range c.aggregators {
		if !c.isDown[id] {
			require.GreaterOrEqual(t, a.summary.ResolvedBefore, c.expiryTimestamp-maxLag, "node %d", id)
			for _, node := range c.nodes {
				require.Equal(t, c.isDown[node.Id] || c.isStuck[node.Id], a.summary.IsSilent(node.Id), "partition %d on node %d", node.Id, id)
			}
		}
	}
}

func TestSummaryAdvancesWhicheverNodesAreDown(t *testing.T) {
	for name, downIDs := range map[string][]uint64{"root": {1}, "inner node": {3}, "leaf": {60}, "two levels": {1, 2, 3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(60)
			c.requireProgress(t)
			c.isStuck[20] = true
			for _, id := range downIDs {
				c.isDown[id] = true
			}
			c.requireProgress(t)
			clear(c.isDown)
			clear(c.isStuck)
			c.requireProgress(t)
		})
	}
}

func TestSteadyTrafficDoesNotGrowWithTheCluster(t *testing.T) {
	measureMaxBytes := func(nodeCount uint64) int {
		c := newTestCluster(nodeCount)
		c.runSteps(t, 30)
		clear(c.sentBytes)
		c.runSteps(t, 10)
		return slices.Max(slices.Collect(maps.Values(c.sentBytes)))
	}
	// With 30 nodes, one has a parent and all its children.
	require.LessOrEqual(t, measureMaxBytes(600), measureMaxBytes(30)*5/4)
}
