package e2e

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

var moveMegabytes = flag.Int("move-megabytes", 4, "size of the partition in TestMoveLargePartition; a production partition has 670")

// getMoveTimeout returns the time that tests get for writing and moving -move-megabytes.
func getMoveTimeout() time.Duration { return time.Duration(*moveMegabytes) * time.Second }

type nodeList struct {
	Nodes []struct {
		ID           uint64 `json:"id"`
		LeaderCount  int    `json:"leader_count"`
		ReplicaCount int    `json:"replica_count"`
	}
}

// putRandomRows writes incompressible rows with prefix.
func (c *loadedCluster) putRandomRows(prefix string, megabytes int) {
	const rowBytes, batchRowCount = 1000, 200
	for firstIndex := 0; firstIndex < megabytes*1e6/rowBytes; firstIndex += batchRowCount {
		operations := make([]client.Operation, batchRowCount)
		for offset := range operations {
			value := make([]byte, rowBytes)
			rand.Read(value)
			operations[offset] = client.Put(fmt.Appendf(nil, "%s%08d", prefix, firstIndex+offset), value)
		}
		c.requireSuccess(c.store.Apply(c.ctx, operations...))
	}
}

func TestAddedNodesReceiveReplicasAndLeaders(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{ServerArguments: []string{"--balance-after=300ms", "--transfer-cooldown=1s"}})
	c.addNode()
	output, err := exec.CommandContext(c.ctx, testbinary.GetPath(t), "cluster", "add-node", "--dir", c.Directory, "--output", "json").Output()
	c.requireSuccess(err)
	var added localcluster.Node
	c.requireSuccess(json.Unmarshal(output, &added))
	c.Nodes = append(c.Nodes, added)
	c.waitUntil("five nodes share the replicas, and the new ones lead", func() bool {
		nodes := runJSONCommand[nodeList](c.testCluster, "node", "list").Nodes
		for _, node := range nodes {
			if node.ReplicaCount < 2 || node.ReplicaCount > 3 {
				return false
			}
		}
		return len(nodes) == 5 && nodes[3].LeaderCount+nodes[4].LeaderCount > 0
	})
	c.waitForReplicas()
}

func TestOpenTransactionSurvivesSplitAndDecommissionOfItsLeader(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{})
	leaderID := c.locatePartition(2).LeaderId
	leader := fmt.Sprint(leaderID)
	c.requireCommandFailure("nowhere to go", "node", "decommission", leader)
	c.requireCommandFailure("not a member", "node", "decommission", "9")
	c.addNode()
	txn := c.startTxnProcess()
	txn.requireStatements("put p2/!before 1", "put p2/~after 2")

	// The key is in the middle of the partition's accounts.
	if child := runJSONCommand[struct{ ID uint64 }](c.testCluster, "partition", "split", "p2/0000000200"); child.ID != loadedPartitionCount+1 {
		t.Errorf("the new partition has ID %d, expected %d", child.ID, loadedPartitionCount+1)
	}
	c.waitForPayments()
	c.runCommand("node", "decommission", leader)
	if nodes := runJSONCommand[nodeList](c.testCluster, "node", "list").Nodes; len(nodes) != 3 {
		t.Errorf("nodes are %+v, expected three", nodes)
	}
	c.requireSuccess(c.Kill(leaderID))
	c.waitForReplicas(leaderID)
	txn.requireStatements("commit")
	for key, expected := range map[string]string{"p2/!before": "1", "p2/~after": "2"} {
		if answer := runJSONCommand[reply](c.testCluster, "get", key); answer.Value != expected {
			t.Errorf("get %s returned %+v, expected %s", key, answer, expected)
		}
	}

	c.requireErrorText(c.Restart(leaderID), "was decommissioned")
	_, err := c.AddNode(c.ctx, "--node-id", leader, "--data-dir", t.TempDir())
	c.requireErrorText(err, "was decommissioned")
}

func TestJoinRefusesUsedIDAndOtherCluster(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{})
	_, err := c.AddNode(c.ctx, "--node-id=2", "--data-dir", t.TempDir())
	c.requireErrorText(err, "node ID 2 belongs to the member at "+c.Nodes[1].Address)
	_, err = c.AddNode(c.ctx, "--cluster-id=other", "--data-dir", t.TempDir())
	c.requireErrorText(err, `node 4 belongs to cluster "other"`)
	c.waitForLogText(4, `answers as a member of cluster \"other\"`)
}

func TestCommandsDoNotMistakeNewNodeAtAddressOfDeadOne(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{})
	c.addNode()
	dead := c.Nodes[3]
	c.requireSuccess(c.Kill(dead.ID))
	// The process keeps the dead node's addresses and data directory, under a new ID.
	c.requireSuccess(os.RemoveAll(dead.DataDirectory))
	successor := exec.CommandContext(c.ctx, dead.Arguments[0], append(dead.Arguments[1:], "--node-id=5")...)
	c.requireSuccess(successor.Start())
	t.Cleanup(func() { _, _ = successor.Process.Kill(), successor.Wait() })
	c.waitUntil("node 5 answers", func() bool {
		_, err := c.admin.GetNodeStatus(c.ctx, 5)
		return err == nil
	})
	c.requireCommandFailure("node 5 has taken over its address", "node", "drain", "4")
	if c.getNodeStatus(5).Draining {
		t.Error("node 5 is drained, expected no effect of the drain of node 4")
	}
}

func TestWipedNodesRejoinWithSameArguments(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{})
	joinedID := c.addNode()
	c.runCommand("partition", "move", "2", "--from", "1", "--to", fmt.Sprint(joinedID))
	for _, node := range []localcluster.Node{c.Nodes[3], c.Nodes[1]} {
		c.requireSuccess(c.Kill(node.ID))
		c.requireSuccess(os.RemoveAll(node.DataDirectory))
		c.requireSuccess(c.Restart(node.ID))
		c.waitForReplicas()
	}
	// Partition 2 now depends on the two wiped nodes alone.
	c.requireSuccess(c.Kill(3))
}

func TestDeadNodeIsReplacedWithinItsZone(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{Zones: []string{"east", "west", "north"}, ServerArguments: []string{"--replace-after=2s"}})
	otherZoneID := c.addNode("--zone=west")
	c.requireCommandFailure(`add a node in zone "east"`, "node", "decommission", "1")
	sameZoneID := c.addNode("--zone=east")
	c.requireSuccess(c.Kill(1))
	c.waitForReplicas(1)
	for _, route := range c.listPartitions() {
		require.NotContains(t, route.Partition.Voters, otherZoneID)
	}
	// The metadata partition may have grown to both nodes of the zone west, and may keep either.
	c.waitUntil("the metadata partition has one voter in each zone", func() bool {
		partition := c.locatePartition(api.MetadataPartitionID).Partition
		return len(partition.ListReplicas()) == api.ReplicaCount && partition.HasVoter(3) && partition.HasVoter(sameZoneID)
	})
	c.runCommand("node", "decommission", "1")
}

func TestMoveLargePartition(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{})
	c.putRandomRows("p1/large/", *moveMegabytes)
	leader, destination := fmt.Sprint(c.locatePartition(1).LeaderId), fmt.Sprint(c.addNode())
	c.requireCommandFailure("not a member", "partition", "move", "1", "--from", leader, "--to", "9")
	startTime := time.Now()
	c.runCommand("partition", "move", "1", "--from", leader, "--to", destination)
	t.Logf("moved %d MB in %v", *moveMegabytes, time.Since(startTime))

	c.runCommand("partition", "transfer-leader", "1", "--to", destination)
	byteCount := 0
	for row, err := range c.store.Scan(c.ctx, []byte("p1/large/"), []byte("p1/large0")) {
		c.requireSuccess(err)
		byteCount += len(row.Value)
	}
	if byteCount != *moveMegabytes*1e6 {
		t.Errorf("the new replica has %d bytes, expected %d MB", byteCount, *moveMegabytes)
	}
}

func TestLargePartitionSplitsByItself(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{ServerArguments: []string{"--split-size=2MiB"}})
	c.putRandomRows("p1/large/", 6)
	// These 6 MB compress to far less than the split size, and share a long prefix.
	zerosPrefix := "p0/" + strings.Repeat("z", 300)
	for index := range 60 {
		c.requireSuccess(c.store.Put(c.ctx, fmt.Appendf(nil, "%s%d", zerosPrefix, index), make([]byte, 100_000)))
	}
	for _, prefix := range []string{"p1/large/", zerosPrefix} {
		c.waitUntil(fmt.Sprintf("the rows under %.10q are in at least three partitions", prefix), func() bool {
			return len(slices.DeleteFunc(c.listPartitions(), func(route *api.Route) bool {
				return !strings.HasPrefix(string(route.Partition.Start), prefix)
			})) >= 2
		})
	}
}

func TestRollingUpgradeRaisesFormatVersion(t *testing.T) {
	const oldLimit, newLimit = "--max-format-version=3", "--max-format-version=4"
	c := startLoadedCluster(t, localcluster.Options{GetNodeArguments: func(uint64, []localcluster.Node) []string { return []string{oldLimit} }})
	restartWithLimit := func(nodeID uint64, limit string) error {
		c.requireSuccess(c.Terminate(nodeID))
		arguments := c.Nodes[nodeID-1].Arguments
		arguments[len(arguments)-1] = limit
		return c.Restart(nodeID)
	}
	waitForFormatVersion := func(expected uint32) {
		c.waitForReplicas()
		c.waitForPayments()
		for _, node := range c.Nodes {
			c.waitUntil(fmt.Sprintf("node %d has format version %d", node.ID, expected), func() bool {
				return c.getNodeStatus(node.ID).FormatVersion == expected
			})
		}
	}
	// Until the last node is upgraded, a node can go back.
	for _, step := range []struct {
		nodeID uint64
		limit  string
	}{{1, newLimit}, {2, newLimit}, {1, oldLimit}, {3, newLimit}, {1, newLimit}} {
		waitForFormatVersion(3)
		c.requireSuccess(restartWithLimit(step.nodeID, step.limit))
	}
	waitForFormatVersion(4)

	const refusal = "active format version is 4, but node"
	_, err := c.AddNode(c.ctx, oldLimit)
	c.requireErrorText(err, refusal)
	// The flush of a drain makes the version durable on the node.
	c.runCommand("node", "drain", "3")
	c.requireErrorText(restartWithLimit(3, oldLimit), refusal)
	c.requireSuccess(restartWithLimit(3, newLimit))
}

func TestPaymentsSwitchesAndFailoversNeedNoMetadataGroup(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{})
	// The founding nodes keep only the metadata partition.
	for founderID := range uint64(api.ReplicaCount) {
		addedID := c.addNode()
		for partitionID := range loadedPartitionCount {
			c.runCommand("partition", "move", fmt.Sprint(partitionID+1), "--from", fmt.Sprint(founderID+1), "--to", fmt.Sprint(addedID))
		}
	}
	c.requireSuccess(c.Kill(1))
	c.requireSuccess(c.Kill(2))
	// The metadata partition has grown to five voters.
	c.requireSuccess(c.Kill(3))
	c.requireCommandFailure("metadata group", "partition", "split", "p3/5", "--timeout", "500ms")

	txn := c.startTxnProcess()
	txn.requireStatements("put p1/~open 1")
	for _, nodeID := range []string{"4", "5"} {
		for partitionID := range loadedPartitionCount {
			c.runCommand("partition", "transfer-leader", fmt.Sprint(partitionID+1), "--to", nodeID)
		}
		c.waitForPayments()
	}
	txn.requireStatements("commit")
	c.requireSuccess(c.Kill(5))
	c.waitForPayments()
	// Even a node with a wiped disk returns, through a founder whose own metadata replica cannot recover.
	c.requireSuccess(c.Restart(3))
	c.requireSuccess(os.RemoveAll(c.Nodes[4].DataDirectory))
	c.requireSuccess(c.Restart(5))
	c.waitUntil("node 5 leads again", func() bool {
		_, err := c.admin.TransferLeader(c.ctx, 1, 5)
		return err == nil
	})
	c.requireCommandFailure("metadata group", "partition", "split", "p3/5", "--timeout", "500ms")

	c.requireSuccess(c.Restart(1))
	c.requireSuccess(c.Restart(2))
	c.runCommand("partition", "split", "p3/5")
}
