package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// releasedCluster is a cluster that a release has founded.
type releasedCluster struct {
	*testCluster
	release *testbinary.Build
}

// startReleasedCluster is startClusterOfRelease with the earliest release that this build serves.
func startReleasedCluster(t *testing.T) *releasedCluster {
	return startClusterOfRelease(t, testbinary.GetRelease(t, format.MinVersion))
}

// startClusterOfRelease marks t as parallel. The caller must call attachToCluster.
func startClusterOfRelease(t *testing.T, release *testbinary.Build) *releasedCluster {
	t.Parallel()
	// The build precedes the timeout.
	release.GetPath(t)
	// This start only chooses the nodes' arguments, and reserves their ports.
	options := localcluster.Options{SplitKeys: []string{"m"}, ServerArguments: []string{"--placement-interval=100ms", "--loops=1"}}
	c := &releasedCluster{startLocalCluster(context.Background(), t, 2*testTimeout, options), release}
	t.Cleanup(func() { c.requireSuccess(c.Stop()) })
	c.foundWithRelease()
	return c
}

// foundWithRelease stops and wipes all nodes. The release then founds a cluster with
// their arguments, which that of format version 1 does by itself on empty disks.
func (c *releasedCluster) foundWithRelease() {
	c.t.Helper()
	c.requireSuccess(c.Stop())
	for index := range c.Nodes {
		c.requireSuccess(os.RemoveAll(c.Nodes[index].DataDirectory))
		c.Nodes[index].Arguments[0] = c.release.GetPath(c.t)
		c.requireSuccess(c.Restart(c.Nodes[index].ID))
	}
	if c.release != testbinary.GetRelease(c.t, 1) {
		c.runExecutable(c.release, "cluster", "init", "--endpoints", strings.Join(c.GetEndpoints(), ","))
	}
	// The release's command waits for leaders, and writes cluster.json in its format.
	c.runExecutable(c.release, "cluster", "start", "--dir", c.Directory, "--detach")
}

// runExecutable runs a command of build that must succeed, and returns its output.
func (c *releasedCluster) runExecutable(build *testbinary.Build, arguments ...string) string {
	c.t.Helper()
	output, err := exec.CommandContext(c.ctx, build.GetPath(c.t), arguments...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("%s %q: %v\n%s", build.GetPath(c.t), arguments, err, output)
	}
	return string(output)
}

// runReleasedCommand is runCommand with the release's executable.
func (c *releasedCluster) runReleasedCommand(arguments ...string) string {
	c.t.Helper()
	return c.runExecutable(c.release, append(arguments, "--cluster", c.Directory)...)
}

func (c *releasedCluster) waitForFormatVersion(expected uint32) {
	c.t.Helper()
	for _, node := range c.Nodes {
		c.waitUntil(fmt.Sprintf("node %d has format version %d", node.ID, expected), func() bool {
			status, err := c.admin.GetNodeStatus(c.ctx, node.ID)
			// The nodes adopt the identity one after another, before its version is active.
			if err != nil && strings.Contains(err.Error(), "has not adopted the cluster's identity") {
				return false
			}
			c.requireSuccess(err)
			return status.FormatVersion == expected
		})
	}
}

// listPartitionLayout returns the start key and the voters of each partition.
func (c *testCluster) listPartitionLayout() (startKeys []string, voters []string) {
	c.t.Helper()
	routes, err := c.admin.ListPartitions(c.ctx)
	c.requireSuccess(err)
	for _, route := range routes {
		startKeys = append(startKeys, string(route.Partition.Start))
		voters = append(voters, fmt.Sprint(slices.Sorted(slices.Values(route.Partition.Voters))))
	}
	return startKeys, voters
}

func (c *testCluster) newGatewayCommit(target gateway.GatewayClient, creditedKeys ...string) *gateway.CommitRequest {
	_, request := c.beginCredits(target, creditedKeys...)
	return request
}
