package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/linkproxy"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/harness/verify"
)

const (
	// testTimeout ends a test that is stuck. It is not a speed target.
	testTimeout  = 90 * time.Second
	pollInterval = 5 * time.Millisecond
	// maxLogTailBytes bounds the output of each node after a failure.
	maxLogTailBytes = 4 << 10
)

// partitionIDs are the partitions of a test cluster: the keys below "m", and the rest.
var partitionIDs = []uint64{1, 2}

// Below minCoreCount cores, all tests together exceed the default timeout of go test, so slowTestPattern is skipped.
const (
	minCoreCount    = 6
	slowTestPattern = "Archive|Check|Console|Damaged|FiveVoters|Limits|Release|Restore|Stored|Upgrade"
)

func TestMain(m *testing.M) {
	flag.Parse()
	isSelected := flag.Lookup("test.run").Value.String() != "" || flag.Lookup("test.skip").Value.String() != ""
	if runtime.GOMAXPROCS(0) < minCoreCount && !isSelected {
		fmt.Printf("fewer than %d cores: skipping the tests that match %s; -run . includes them\n", minCoreCount, slowTestPattern)
		if err := flag.Set("test.skip", slowTestPattern); err != nil {
			panic(err)
		}
	}
	testbinary.Main(m)
}

// testCluster is three nodes behind link proxies. Its methods fail the test on an
// error, so they must run on the test's goroutine.
type testCluster struct {
	*localcluster.Cluster
	t     *testing.T
	ctx   context.Context
	mesh  *linkproxy.Mesh
	admin *admin.Admin
	// store does not rebuild transactions.
	store *client.Client
}

// startCluster marks t as parallel, and returns a cluster in which node 1 leads
// both partitions.
func startCluster(t *testing.T, serverArguments ...string) *testCluster {
	t.Parallel()
	return startOtherCluster(t, serverArguments...)
}

// startOtherCluster is startCluster for a test that is already parallel.
func startOtherCluster(t *testing.T, serverArguments ...string) *testCluster {
	options := localcluster.Options{Directory: t.TempDir(), Binary: testbinary.GetPath(t), SplitKeys: []string{"m"}, ServerArguments: serverArguments}
	c := startProxiedCluster(t, options)
	c.switchLeaders(1)
	return c
}

// startProxiedCluster starts nodes behind link proxies, and attaches to them.
func startProxiedCluster(t *testing.T, options localcluster.Options) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx}
	var err error
	c.Cluster, c.mesh, err = linkproxy.StartCluster(ctx, options)
	c.requireSuccess(err)
	t.Cleanup(func() { c.mesh.Close() })
	c.attachToCluster()
	return c
}

// startLocalCluster starts nodes that dial each other directly, in a new directory. The
// caller must stop them, usually through attachToCluster.
func startLocalCluster(ctx context.Context, t *testing.T, timeout time.Duration, options localcluster.Options) *testCluster {
	options.Directory, options.Binary = t.TempDir(), testbinary.GetPath(t)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx}
	var err error
	c.Cluster, err = localcluster.Start(ctx, options)
	c.requireSuccess(err)
	return c
}

// attachToCluster connects to the started cluster, and stops it when the test ends.
func (c *testCluster) attachToCluster() {
	c.t.Cleanup(c.stopAndCheckLogs)
	var err error
	c.admin, err = admin.Connect(c.ctx, c.GetClientConfig())
	c.requireSuccess(err)
	c.t.Cleanup(func() { c.admin.Close() })
	c.store = c.connect(false)
}

func (c *testCluster) stopAndCheckLogs() {
	for _, err := range []error{c.Stop(), verify.CheckLogs(c.Cluster)} {
		if err != nil {
			c.t.Error(err)
		}
	}
	for _, node := range c.Nodes {
		if content, err := os.ReadFile(c.GetLogPath(node.ID)); err == nil && c.t.Failed() {
			c.t.Logf("log of node %d ends with:\n%s", node.ID, content[max(0, len(content)-maxLogTailBytes):])
		}
	}
}

func (c *testCluster) connect(canRebuild bool) *client.Client {
	c.t.Helper()
	config := c.GetClientConfig()
	config.DisableRebuild = !canRebuild
	store, err := client.Connect(c.ctx, config)
	c.requireSuccess(err)
	c.t.Cleanup(func() { store.Close() })
	return store
}

func (c *testCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	for !isSatisfied() {
		if c.ctx.Err() != nil {
			c.t.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(pollInterval)
	}
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.requireSuccess(verify.WaitUntilHealthy(c.ctx, c.Cluster, c.admin))
}

// pauseNodes returns once the nodes have stopped, which can be after the signal.
func (c *testCluster) pauseNodes(nodeIDs ...uint64) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		c.requireSuccess(c.Pause(nodeID))
		var info unix.Siginfo
		c.requireSuccess(unix.Waitid(unix.P_PID, c.Nodes[nodeID-1].PID, &info, unix.WSTOPPED, nil))
	}
}

// switchLeaders makes nodeID the leader of both partitions.
func (c *testCluster) switchLeaders(nodeID uint64) {
	c.t.Helper()
	for _, partitionID := range partitionIDs {
		_, err := c.admin.TransferLeader(c.ctx, partitionID, nodeID)
		c.requireSuccess(err)
	}
}

func (c *testCluster) locatePartition(partitionID uint64) *api.Route {
	c.t.Helper()
	route, err := c.admin.LocatePartition(c.ctx, partitionID)
	c.requireSuccess(err)
	return route
}

func (c *testCluster) getNodeStatus(nodeID uint64) *api.NodeStatus {
	c.t.Helper()
	status, err := c.admin.GetNodeStatus(c.ctx, nodeID)
	c.requireSuccess(err)
	return status
}

func (c *testCluster) listTransactions() []*api.TransactionInfo {
	c.t.Helper()
	transactions, err := c.admin.ListTransactions(c.ctx, 0)
	c.requireSuccess(err)
	return transactions
}

// startTask runs task in the background, and returns a channel with its result.
func startTask(task func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- task() }()
	return result
}
