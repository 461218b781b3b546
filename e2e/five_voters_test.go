package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// waitForVoterCount waits until every partition has voterCount voters among replicaCount replicas.
func (c *loadedCluster) waitForVoterCount(voterCount, replicaCount int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("all partitions have %d voters", voterCount), func() bool {
		return !slices.ContainsFunc(append(c.listPartitions(), c.locatePartition(api.MetadataPartitionID)), func(route *api.Route) bool {
			return len(route.Partition.Voters) != voterCount || len(route.Partition.ListReplicas()) != replicaCount
		})
	})
}

func startFiveVoterCluster(t *testing.T) *loadedCluster {
	return startLoadedCluster(t, localcluster.Options{NodeCount: 5, Policy: &api.ClusterPolicy{ReplicaCount: 5}})
}

func TestReplicaCountChangesUnderPayments(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{NodeCount: 5})
	for _, count := range []int{5, 3} {
		_, err := c.admin.UpdatePolicy(c.ctx, func(policy *api.ClusterPolicy) { policy.ReplicaCount = uint32(count) })
		c.requireSuccess(err)
		c.waitUntil(fmt.Sprintf("the user partitions have %d voters", count), func() bool {
			return !slices.ContainsFunc(c.listPartitions(), func(route *api.Route) bool {
				return len(route.Partition.Voters) != count || len(route.Partition.Learners) > 0
			})
		})
		require.Len(t, c.locatePartition(api.MetadataPartitionID).Partition.Voters, api.MaxVoterCount)
		c.waitForPayments()
	}
}

func TestFiveVotersServeAfterCrashOfAllWithOneDead(t *testing.T) {
	c := startFiveVoterCluster(t)
	for id := range uint64(5) {
		c.requireSuccess(c.Kill(id + 1))
	}
	for id := range uint64(4) {
		c.requireSuccess(c.Restart(id + 1))
	}
	c.waitForPayments()
}

func TestFiveVotersServeAfterCrashDuringUpgrade(t *testing.T) {
	c := startFiveVoterCluster(t)
	c.requireSuccess(c.Terminate(5))
	c.waitForVoterCount(4, 5)
	c.requireSuccess(c.Kill(4))
	c.waitForVoterCount(3, 5)
	c.requireSuccess(c.Restart(5))
	c.waitForVoterCount(4, 5)
}

// The crash comes before the stopped node is demoted, so three of five voters remain.
func TestFiveVotersServeAfterCrashRightAfterStop(t *testing.T) {
	c := startFiveVoterCluster(t)
	c.requireSuccess(c.Terminate(5))
	c.requireSuccess(c.Kill(4))
	c.requireSuccess(c.Restart(5))
	c.waitForPayments()
	c.waitForVoterCount(4, 5)
}

func TestThreeVotersServeAfterCrashDuringUpgrade(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{NodeCount: 5})
	voterIDs := c.listPartitions()[0].Partition.Voters
	c.requireSuccess(c.Terminate(voterIDs[0]))
	c.waitUntil("the metadata partition demotes the stopped node", func() bool {
		return len(c.locatePartition(api.MetadataPartitionID).Partition.Learners) == 1
	})
	c.requireSuccess(c.Kill(voterIDs[1]))
	c.requireSuccess(c.Restart(voterIDs[0]))
	c.waitForPayments()
	for _, route := range c.listPartitions() {
		c.locatePartition(route.Partition.Id)
	}
}

func TestFiveVotersLoseNothingWithOldDiskBesideDeadNode(t *testing.T) {
	c := startFiveVoterCluster(t)
	c.waitForPayments()
	c.requireSuccess(c.Kill(2))
	dataDirectory, oldCopy := c.ListMembers()[1].DataDirectory, filepath.Join(t.TempDir(), "copy")
	c.requireSuccess(os.CopyFS(oldCopy, os.DirFS(dataDirectory)))
	c.requireSuccess(c.Restart(2))
	c.waitForVoterCount(5, 5)
	c.waitForPayments()
	for id := range uint64(5) {
		c.requireSuccess(c.Kill(id + 1))
	}
	c.requireSuccess(errors.Join(os.RemoveAll(dataDirectory), os.Rename(oldCopy, dataDirectory)))
	for id := range uint64(4) {
		c.requireSuccess(c.Restart(id + 1))
	}
	c.waitForPayments()
}
