package e2e

import (
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// waitForGaugeSum waits until the values of the gauge name on nodeIDs add up to expected.
func (c *testCluster) waitForGaugeSum(name string, expected int, nodeIDs ...uint64) {
	c.t.Helper()
	pattern := regexp.MustCompile(`\nhandoffdb_` + name + ` (\d+)\n`)
	c.waitUntil("the sum of "+name+" is "+strconv.Itoa(expected), func() bool {
		sum := 0
		for _, id := range nodeIDs {
			_, body := c.fetchPage(id, "/metrics")
			match := pattern.FindStringSubmatch(body)
			if match == nil {
				return false
			}
			value, err := strconv.Atoi(match[1])
			c.requireSuccess(err)
			sum += value
		}
		return sum == expected
	})
}

func TestGaugesOfRegionAlertsFollowCluster(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{
		NodeCount: 5, Zones: []string{"a/1", "a/2", "b/1", "b/2", "c/1"}, Policy: &api.ClusterPolicy{LeaderRegions: []string{"a", "b"}},
	})
	c.requirePage(3, "/metrics", http.StatusOK, "\nhandoffdb_leader_rank 1\n", `handoffdb_node_info{build_version="`, `region="b",zone="b/1"} 1`)
	c.requirePage(1, "/metrics", http.StatusOK, "\nhandoffdb_leader_rank 0\n")
	c.waitForGaugeSum("leaders", 0, 3, 4, 5)
	c.waitForGaugeSum("misplaced_partitions", 0, 1, 2, 3, 4, 5)
	c.requireSuccess(c.admin.DrainNodes(c.ctx, []uint64{1, 2}))
	c.waitForGaugeSum("leaders", 0, 1, 2)
	c.requireSuccess(c.admin.UndrainNodes(c.ctx, []uint64{1, 2}))
	c.waitForGaugeSum("leaders", 0, 3, 4, 5)

	// No partition can get five replicas without node 5.
	c.requireSuccess(c.Kill(5))
	_, err := c.admin.UpdatePolicy(c.ctx, func(policy *api.ClusterPolicy) { policy.ReplicaCount = api.MaxVoterCount })
	c.requireSuccess(err)
	c.waitForGaugeSum("misplaced_partitions", loadedPartitionCount, 1, 2, 3, 4)
	c.requireSuccess(c.Restart(5))
	c.waitForGaugeSum("misplaced_partitions", 0, 1, 2, 3, 4, 5)
}
