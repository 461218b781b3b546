package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// startDirectCluster is like startCluster, but the nodes dial their advertised addresses.
func startDirectCluster(t *testing.T, nodeCount int) *testCluster {
	t.Parallel()
	c := startLocalCluster(t.Context(), t, testTimeout, localcluster.Options{
		NodeCount: nodeCount, SplitKeys: []string{"m"}, ServerArguments: []string{"--placement-interval=100ms", "--loops=1"},
	})
	c.attachToCluster()
	return c
}

// getOtherAddress returns the same port, which the cluster has reserved, on another loopback host.
func getOtherAddress(address string) string {
	return strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)
}

func (c *testCluster) copyDataDirectory(nodeID uint64) string {
	c.t.Helper()
	directory := c.t.TempDir()
	c.pauseNodes(nodeID)
	c.requireSuccess(errors.Join(os.CopyFS(directory, os.DirFS(c.getDataDirectory(nodeID))), c.Resume(nodeID)))
	return directory
}

// newCloneCommand returns the command of a node, with another directory and listen address.
func (c *testCluster) newCloneCommand(ctx context.Context, nodeID uint64, directory string, arguments ...string) *exec.Cmd {
	node := c.Nodes[nodeID-1]
	overrides := []string{"--data-dir", directory, "--listen", getOtherAddress(node.Address), "--http-address=", "--gateway-address="}
	return exec.CommandContext(ctx, node.Arguments[0], slices.Concat(node.Arguments[1:], overrides, arguments)...)
}

func (c *testCluster) waitForLogText(nodeID uint64, expected string) {
	c.t.Helper()
	c.waitUntil("the log says "+expected, func() bool {
		content, err := os.ReadFile(c.GetLogPath(nodeID))
		return err == nil && bytes.Contains(content, []byte(expected))
	})
}

// waitUntilLeading repeats the switches while they are refused.
func (c *testCluster) waitUntilLeading(nodeID uint64) {
	c.t.Helper()
	for _, partitionID := range partitionIDs {
		c.waitUntil("the node leads", func() bool {
			_, err := c.admin.TransferLeader(c.ctx, partitionID, nodeID)
			return err == nil
		})
	}
}

func TestSecondProcessOfRunningNodeRefusesToRun(t *testing.T) {
	c := startDirectCluster(t, 3)
	c.commitRows(rows{"a": "1", "x": "1"})
	address := c.Nodes[2].Address
	for _, advertised := range []string{address, getOtherAddress(address)} {
		for _, directory := range []string{c.copyDataDirectory(3), t.TempDir()} {
			c.waitUntilLeading(3)
			ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
			output, err := c.newCloneCommand(ctx, 3, directory, "--advertise", advertised).CombinedOutput()
			cancel()
			require.EqualError(t, err, "exit status 1", "output: %s", output)
			require.Contains(t, string(output), "another process with the same node ID is running at "+address)
		}
	}
	log, err := os.ReadFile(c.GetLogPath(3))
	require.NoError(t, err)
	require.NotContains(t, string(log), "restarting")
	c.waitUntilLeading(3)
	c.requireSuccess(c.Kill(1))
	c.commitRows(rows{"a": "2"})
	c.requireRows(rows{"a": "2", "x": "1"})
}

func TestSupersededNodeWaitsAndReturnsOnceItsCloneStops(t *testing.T) {
	c := startDirectCluster(t, 3)
	c.commitRows(rows{"a": "1", "x": "1"})
	cloneAddress := getOtherAddress(c.Nodes[2].Address)
	clone := c.newCloneCommand(c.ctx, 3, c.copyDataDirectory(3), "--advertise", cloneAddress)
	c.pauseNodes(3)
	c.requireSuccess(clone.Start())
	stopClone := func() { _, _ = clone.Process.Kill(), clone.Wait() }
	t.Cleanup(stopClone)
	c.waitUntil("the clone has taken over", func() bool {
		nodes, err := c.admin.ListNodes(c.ctx)
		return err == nil && slices.ContainsFunc(nodes, func(node *api.NodeInfo) bool { return node.Address == cloneAddress })
	})
	c.waitUntilLeading(3)
	c.commitRows(rows{"a": "2"})
	// Only their disks can now tell the peers that the paused process is superseded.
	c.requireSuccess(errors.Join(c.Restart(1), c.Restart(2)))
	c.waitUntilHealthy()

	c.requireSuccess(c.Resume(3))
	c.waitUntil("the restarted process listens", func() bool {
		log, err := os.ReadFile(c.GetLogPath(3))
		return err == nil && bytes.Count(log, []byte("msg=serving")) == 2
	})
	c.waitUntil("the original says why it waits", func() bool {
		_, body := c.fetchPage(3, "/readyz")
		return strings.Contains(body, "is running at "+cloneAddress+"; waiting until that process stops")
	})
	c.waitUntilLeading(3)
	c.commitRows(rows{"x": "2"})
	require.Equal(t, cloneAddress, c.getNodeStatus(3).Node.Address)

	stopClone()
	c.waitUntil("the original is back", func() bool {
		nodes, err := c.admin.ListNodes(c.ctx)
		return err == nil && nodes[2].Address == c.Nodes[2].Address
	})
	c.waitUntilHealthy()
	c.waitUntilLeading(3)
	c.requireSuccess(c.Kill(1))
	c.requireRows(rows{"a": "2", "x": "2"})
}
