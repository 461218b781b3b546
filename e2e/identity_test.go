package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// absenceTimeout is how long a request that must get no answer is given.
const absenceTimeout = time.Second

// wipeNodes stops the nodes and deletes their data directories.
func (c *testCluster) wipeNodes(nodeIDs ...uint64) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		c.requireSuccess(errors.Join(c.Kill(nodeID), os.RemoveAll(c.getDataDirectory(nodeID))))
	}
}

func (c *testCluster) restartNodes(nodeIDs ...uint64) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		c.requireSuccess(c.Restart(nodeID))
	}
}

func (c *testCluster) listAddresses(nodeIDs ...uint64) (addresses []string) {
	for _, nodeID := range nodeIDs {
		addresses = append(addresses, c.Nodes[nodeID-1].Address)
	}
	return addresses
}

// runAtNodes runs a command with the addresses of nodeIDs as its endpoints. It is safe
// for concurrent use.
func (c *testCluster) runAtNodes(nodeIDs []uint64, arguments ...string) (string, error) {
	arguments = append(slices.Clone(arguments), "--endpoints", strings.Join(c.listAddresses(nodeIDs...), ","))
	output, err := exec.CommandContext(c.ctx, testbinary.GetPath(c.t), arguments...).CombinedOutput()
	return string(output), err
}

func (c *testCluster) requireSuccessAtNodes(nodeIDs []uint64, arguments ...string) string {
	c.t.Helper()
	output, err := c.runAtNodes(nodeIDs, arguments...)
	if err != nil {
		c.t.Fatalf("handoffdb %q at nodes %v printed %q and ended with %v", arguments, nodeIDs, output, err)
	}
	return output
}

func (c *testCluster) requireFailureAtNodes(expected string, nodeIDs []uint64, arguments ...string) {
	c.t.Helper()
	if output, err := c.runAtNodes(nodeIDs, arguments...); err == nil || !strings.Contains(output, expected) {
		c.t.Fatalf("handoffdb %q at nodes %v printed %q and ended with %v, expected a failure with %q", arguments, nodeIDs, output, err, expected)
	}
}

// waitForNodeListText returns once "node list" at nodeIDs prints expected.
func (c *testCluster) waitForNodeListText(nodeIDs []uint64, expected string) {
	c.t.Helper()
	c.waitUntil("node list says "+expected, func() bool {
		output, _ := c.runAtNodes(nodeIDs, "node", "list")
		return strings.Contains(output, expected)
	})
}

// removeFlag deletes a flag and its value from a node's arguments.
func (c *testCluster) removeFlag(nodeID uint64, name string) {
	node := &c.Nodes[nodeID-1]
	index := slices.Index(node.Arguments, name)
	node.Arguments = slices.Delete(node.Arguments, index, index+2)
}

// connectToNodes replaces store by a client with the addresses of nodeIDs as its endpoints.
func (c *testCluster) connectToNodes(nodeIDs ...uint64) {
	c.t.Helper()
	store, err := client.Connect(c.ctx, client.Config{Endpoints: c.listAddresses(nodeIDs...)})
	c.requireSuccess(err)
	c.t.Cleanup(func() { store.Close() })
	c.store = store
}

// addNodeWithReplicas joins a node, and moves the replicas of fromID to it.
func (c *testCluster) addNodeWithReplicas(fromID uint64) {
	c.t.Helper()
	node, err := c.AddNode(c.ctx)
	c.requireSuccess(err)
	for _, partitionID := range partitionIDs {
		c.runCommand("partition", "move", fmt.Sprint(partitionID), "--from", fmt.Sprint(fromID), "--to", fmt.Sprint(node.ID))
	}
}

func TestFoundersWithoutVolumesServeNoEmptyPartition(t *testing.T) {
	c := startDirectCluster(t, 6)
	expected := rows{"alice": "1", "zoe": "2"}
	c.commitRows(expected)
	voters, volumes := c.locatePartition(1).Partition.Voters, t.TempDir()
	getVolume := func(nodeID uint64) string { return fmt.Sprint(volumes, "/", nodeID) }
	c.requireSuccess(c.Stop())
	for _, nodeID := range voters {
		c.requireSuccess(os.Rename(c.getDataDirectory(nodeID), getVolume(nodeID)))
	}
	c.restartNodes(1, 2, 3, 4, 5, 6)

	ctx, cancel := context.WithTimeout(c.ctx, 3*absenceTimeout)
	defer cancel()
	if value, found, err := c.connect(false).Get(ctx, []byte("alice")); err == nil {
		t.Fatalf("Get returned %q, found %t, from a partition without any of its disks, expected an error", value, found)
	}
	c.requireCommandFailure("already initialized", "cluster", "init")
	for _, nodeID := range voters {
		c.requirePage(nodeID, "/readyz", http.StatusServiceUnavailable, "lost their data")
	}

	c.wipeNodes(voters...)
	for _, nodeID := range voters {
		c.requireSuccess(os.Rename(getVolume(nodeID), c.getDataDirectory(nodeID)))
	}
	c.restartNodes(voters...)
	c.requireRows(expected)
}

func TestWipedFoundersWaitUntilTheyJoinTheRemainingNodes(t *testing.T) {
	c := startDirectCluster(t, 3)
	founders := []uint64{1, 2, 3}
	c.commitRows(rows{"alice": "1"})
	for _, founderID := range founders {
		c.addNodeWithReplicas(founderID)
	}
	c.pauseNodes(4, 5, 6)
	c.wipeNodes(founders...)
	c.restartNodes(founders...)
	const reason = "has an empty data directory and waits"
	c.requireFailureAtNodes(reason, founders, "put", "alice", "lost")
	c.requirePage(1, "/readyz", http.StatusServiceUnavailable, reason, "cluster init")
	c.requirePage(1, "/healthz", http.StatusOK, "ok")
	c.waitForLogText(1, reason)

	c.requireSuccess(errors.Join(c.Resume(4), c.Resume(5), c.Resume(6)))
	c.waitForNodeListText([]uint64{4}, "of an existing cluster")
	c.waitForNodeListText([]uint64{4}, " waiting ")
	c.requireFailureAtNodes("--ignore-existing-cluster", founders, "cluster", "init")
	// A client that has other endpoints uses those.
	c.runCommand("put", "zoe", "2")

	for _, founderID := range founders {
		c.removeFlag(founderID, "--initial-nodes")
		c.Nodes[founderID-1].Arguments = append(c.Nodes[founderID-1].Arguments, "--join", strings.Join(c.listAddresses(4, 5, 6), ","))
	}
	c.restartNodes(founders...)
	c.waitUntil("node 1 has the routes", func() bool {
		output, err := c.runAtNodes([]uint64{1}, "get", "alice")
		return err == nil && strings.Contains(output, `"value":"1"`)
	})
	c.requireRows(rows{"alice": "1", "zoe": "2"})
}

func TestEmptyNodeWithoutFlagsTakesNoWrites(t *testing.T) {
	c := startDirectCluster(t, 3)
	identity := string(c.store.GetClusterIdentity())
	c.wipeNodes(3)
	c.removeFlag(3, "--initial-nodes")
	c.restartNodes(3)
	expected := rows{}
	putRows := func(prefix string, arguments ...string) {
		for index := range 12 {
			key := fmt.Sprint(prefix, index)
			c.runCommand(append([]string{"put", key, "1"}, arguments...)...)
			expected[key] = "1"
		}
		c.requireRows(expected)
	}
	putRows("waiting/")
	c.waitForNodeListText([]uint64{1}, "node 3 has an empty data directory and waits")
	c.requireCommandFailure("already initialized", "cluster", "init")
	c.requireFailureAtNodes("of an existing cluster", []uint64{3}, "cluster", "init")

	// Even an operator who insists on a second cluster cannot mix the two.
	c.requireSuccessAtNodes([]uint64{3}, "cluster", "init", "--ignore-existing-cluster")
	c.requireSuccessAtNodes([]uint64{3}, "put", "stray", "1")
	c.requireCommandFailure("the endpoints disagree", "put", "refused", "1")
	c.requireFailureAtNodes("belongs to another cluster", []uint64{3}, "get", "stray", "--cluster-identity", identity)
	putRows("stray/", "--cluster-identity", identity)
	c.waitForNodeListText([]uint64{1}, "belongs to another cluster")

	// An empty node whose flags name both clusters joins neither.
	c.wipeNodes(2)
	c.restartNodes(2)
	c.requirePage(2, "/readyz", http.StatusServiceUnavailable, "the nodes that its flags name disagree")
}

func TestNodeOfEarlierClusterIsRefused(t *testing.T) {
	c := startDirectCluster(t, 3)
	founders := []uint64{1, 2, 3}
	c.commitRows(generateRows("old/", 1000))
	c.addNodeWithReplicas(1)
	c.waitUntilLeading(4)
	_, token, err := c.store.BeginDetached(c.ctx, []byte("alice"), nil)
	c.requireSuccess(err)
	earlierStore := c.store
	c.requireSuccess(c.Stop())
	c.wipeNodes(founders...)
	c.restartNodes(founders...)
	c.requireSuccessAtNodes(founders, "cluster", "init")
	c.connectToNodes(founders...)
	expected := rows{"alice": "new", "zoe": "new"}
	c.commitRows(expected)

	c.restartNodes(4)
	const reason = "node 4 belongs to another cluster of the same name"
	c.waitForNodeListText(founders, reason)
	c.waitForLogText(1, reason)
	c.waitForLogText(4, reason)
	c.requireCommandFailure("the endpoints disagree", "scan", "", "")
	c.connectToNodes(founders...)
	c.requireRows(expected)

	if err := c.store.CommitDetached(c.ctx, token, client.Put([]byte("alice"), nil)); !errors.As(err, new(*client.OutcomeUnknownError)) {
		t.Errorf("the commit of the earlier cluster's token returned %v, expected an unknown outcome", err)
	}
	ctx, cancel := context.WithTimeout(c.ctx, absenceTimeout)
	defer cancel()
	if err := earlierStore.Put(ctx, []byte("alice"), nil); err == nil {
		t.Error("a client of the earlier cluster committed, expected an error")
	}
	c.requireRows(expected)
}

func TestJoiningNodeWaitsForItsPeers(t *testing.T) {
	c := startDirectCluster(t, 3)
	c.commitRows(rows{"alice": "1"})
	c.addNodeWithReplicas(1)
	c.requireSuccess(c.Stop())
	if _, err := c.AddNode(c.ctx); err == nil || !strings.Contains(err.Error(), "waits") {
		t.Errorf("adding a node to the stopped local cluster returned %v, expected the reason for which it would wait", err)
	}
	c.wipeNodes(4)
	c.restartNodes(4)
	c.requirePage(4, "/readyz", http.StatusServiceUnavailable, "no node that its flags name answers")
	c.requireFailureAtNodes("is no founder", []uint64{4}, "cluster", "init")
	c.requireSuccess(c.Terminate(4))
	c.restartNodes(4, 1, 2, 3)
	c.waitUntilLeading(4)
	c.requireRows(rows{"alice": "1"})
}

func TestWipedNodeIsNotReadyBeforeItKnowsItsPartitions(t *testing.T) {
	c := startCluster(t)
	c.wipeNodes(3)
	// The cut spares client connections, through which the node joins.
	c.mesh.Isolate(3)
	c.restartNodes(3)
	c.requirePage(3, "/readyz", http.StatusServiceUnavailable, "has not heard of all its partitions")
	c.mesh.Heal()
	c.waitUntil("node 3 is ready", func() bool {
		statusCode, _ := c.fetchPage(3, "/readyz")
		return statusCode == http.StatusOK
	})
}

func TestPartOfDataDirectoryIsRefused(t *testing.T) {
	c := startDirectCluster(t, 3)
	c.commitRows(rows{"alice": "1"})
	for index, deletedPath := range []string{"state", "wal", "wal/000000000002.log"} {
		nodeID := uint64(index + 1)
		c.requireSuccess(errors.Join(c.Kill(nodeID), os.RemoveAll(c.getDataDirectory(nodeID)+"/"+deletedPath)))
		if err := c.Restart(nodeID); err == nil || !strings.Contains(err.Error(), "empty the whole data directory") {
			t.Errorf("the restart without %s returned %v, expected a refusal", deletedPath, err)
		}
	}
}
