package e2e

import (
	"errors"
	"flag"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

var (
	backlogMegabytes = flag.Int("backlog.megabytes", 96, "log that the paused node misses")
	backlogRoundTrip = flag.Duration("backlog.round-trip", 100*time.Millisecond, "round trip that slows its catch-up")
)

// pauseUntilDemoted pauses node 3 until it is a learner of every partition.
func (c *testCluster) pauseUntilDemoted() {
	c.t.Helper()
	c.pauseNodes(3)
	for _, partitionID := range append([]uint64{api.MetadataPartitionID}, partitionIDs...) {
		c.waitUntil("node 3 is demoted", func() bool { return !c.locatePartition(partitionID).Partition.HasVoter(3) })
	}
}

// getReplicaStatus returns the replica of partition 1 on a node.
func (c *testCluster) getReplicaStatus(nodeID uint64) *api.ReplicaStatus {
	c.t.Helper()
	return c.getNodeStatus(nodeID).Replicas[0]
}

func TestPartitionResumesAfterCrashDuringCatchUp(t *testing.T) {
	t.Parallel()
	for name, crashedID := range map[string]uint64{"leader": 1, "follower": 2} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.pauseUntilDemoted()
			expected := rows{"alice": strings.Repeat("1", 1<<20)}
			for range *backlogMegabytes {
				c.commitRows(expected)
			}
			c.mesh.SetRoundTrip(*backlogRoundTrip)
			returnTime := time.Now()
			c.requireSuccess(c.Resume(3))
			var status *api.ReplicaStatus
			c.waitUntil("node 2 has applied the promotion", func() bool {
				leader := c.getReplicaStatus(1)
				status = c.getReplicaStatus(2)
				return leader.Route.Partition.HasVoter(3) && status.AppliedIndex >= leader.AppliedIndex
			})
			if !slices.Contains(status.LaggingVoters, 3) {
				t.Fatalf("the lagging voters are %v, expected node 3 to vote before it has caught up", status.LaggingVoters)
			}
			c.requirePage(3, "/readyz", http.StatusServiceUnavailable, "catching up")

			crashTime := time.Now()
			c.requireSuccess(c.Kill(crashedID))
			c.mesh.SetRoundTrip(0)
			c.requireSuccess(c.store.Put(c.ctx, []byte("bob"), []byte("2")))
			t.Logf("promoted %v after the return, and committed %v after the crash", crashTime.Sub(returnTime), time.Since(crashTime))
			if value, _, err := c.store.Get(c.ctx, []byte("alice")); string(value) != expected["alice"] {
				t.Errorf("Get returned %d bytes and %v, expected the value from the absence", len(value), err)
			}
		})
	}
}

// Node 3 has not been promoted, so node 2 is one of two voters.
func TestOneCommandResumesPartitionWhoseLearnerReturnsTooLate(t *testing.T) {
	c := startCluster(t)
	c.pauseUntilDemoted()
	expected := rows{"alice": "1", "zoe": "2"}
	c.commitRows(expected)
	c.requireSuccess(errors.Join(c.Kill(1), c.Kill(2), c.Restart(2), c.Resume(3)))
	c.waitUntil("node list names the command", func() bool {
		return strings.Contains(c.runCommand("node", "list"), "partition recover --lost-nodes 1")
	})
	c.runCommand("partition", "recover", "--lost-nodes", "1", "--confirm")
	c.requireRows(expected)
	c.commitRows(expected)
}
