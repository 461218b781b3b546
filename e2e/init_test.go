package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/bootstrap"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

var founderIDs = []uint64{1, 2, 3}

// startEmptyFounders returns three nodes that wait for "cluster init".
func startEmptyFounders(t *testing.T) *testCluster {
	c := startDirectCluster(t, len(founderIDs))
	c.wipeNodes(founderIDs...)
	c.restartNodes(founderIDs...)
	return c
}

// requireOneCluster checks that all founders serve the same data.
func (c *testCluster) requireOneCluster() {
	c.t.Helper()
	_, err := localcluster.Start(c.ctx, localcluster.Options{Directory: c.Directory, Binary: testbinary.GetPath(c.t)})
	c.requireSuccess(err)
	c.runCommand("put", "alice", "1")
	for _, nodeID := range founderIDs {
		c.connectToNodes(nodeID)
		c.requireRows(rows{"alice": "1"})
	}
}

// initializeUntil runs an init that ends instead of sending the first request that
// isInterrupted selects.
func (c *testCluster) initializeUntil(isInterrupted func(address string, request *api.Bootstrap) bool) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	call := bootstrap.NewCall(nil, "")
	_, err := bootstrap.Initialize(ctx, bootstrap.InitOptions{
		Endpoints: c.listAddresses(1), ResponseTimeout: testTimeout, IgnoreExistingCluster: true,
		Call: func(ctx context.Context, address string, request *api.Bootstrap) (*api.BootstrapState, error) {
			if isInterrupted(address, request) {
				cancel()
			}
			return call(ctx, address, request)
		},
	})
	if err == nil {
		c.t.Fatal("the init succeeded, expected an interruption")
	}
}

func TestInitNeedsEveryFounderEmptyAndAlike(t *testing.T) {
	c := startEmptyFounders(t)
	_, err := localcluster.Start(c.ctx, localcluster.Options{Directory: c.Directory, Binary: testbinary.GetPath(t)})
	if err == nil || !strings.Contains(err.Error(), "no node has data") {
		t.Fatalf("reopening the directory returned %v, expected a refusal to found a cluster", err)
	}
	c.requireSuccess(c.Kill(3))
	c.requireFailureAtNodes("every founder must answer: node at "+c.Nodes[2].Address, []uint64{1}, "cluster", "init", "--timeout=300ms")

	original, otherKeysPath := c.Nodes[2].Arguments, filepath.Join(t.TempDir(), "split-keys.txt")
	c.requireSuccess(os.WriteFile(otherKeysPath, []byte("n\n"), 0o600))
	c.Nodes[2].Arguments = append(slices.Clone(original), "--split-keys-file", otherKeysPath)
	c.restartNodes(3)
	c.requireFailureAtNodes("different --initial-nodes or split keys", []uint64{1}, "cluster", "init")

	c.Nodes[2].Arguments = original
	c.restartNodes(3)
	output := c.requireSuccessAtNodes([]uint64{2}, "cluster", "init")
	c.requireOneCluster()
	if identity := c.store.GetClusterIdentity(); identity == "" || !strings.Contains(output, string(identity)) {
		t.Errorf("init printed %q, expected the identity %q", output, identity)
	}
	c.requireCommandFailure("already initialized", "cluster", "init")
}

func TestOneOfConcurrentInitsSucceeds(t *testing.T) {
	c := startEmptyFounders(t)
	var results []<-chan error
	for index := range 6 {
		results = append(results, startTask(func() error {
			output, err := c.runAtNodes([]uint64{founderIDs[index%len(founderIDs)]}, "cluster", "init")
			if err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		}))
	}
	successCount := 0
	for _, result := range results {
		if err := <-result; err == nil {
			successCount++
		} else if !strings.Contains(err.Error(), "already initialized") {
			t.Errorf("an init returned %v, expected success or a report of the other's", err)
		}
	}
	if successCount != 1 {
		t.Errorf("%d inits succeeded, expected 1", successCount)
	}
	c.requireOneCluster()
}

func TestInitInterruptedBeforeFoundingCanBeRepeated(t *testing.T) {
	c := startEmptyFounders(t)
	c.initializeUntil(func(_ string, request *api.Bootstrap) bool { return request.Founding != nil })
	c.restartNodes(founderIDs...)
	c.requireFailureAtNodes("cluster init", founderIDs, "get", "alice")
	c.requireSuccessAtNodes(founderIDs, "cluster", "init")
	c.requireOneCluster()
}

// killBeforeFounding interrupts an init once node 1 has founded the cluster. The other
// founders are killed before that.
func (c *testCluster) killBeforeFounding() {
	c.t.Helper()
	c.initializeUntil(func(address string, request *api.Bootstrap) bool {
		if request.Founding != nil && address == c.Nodes[0].Address && (c.Kill(2) != nil || c.Kill(3) != nil) {
			c.t.Error("cannot kill the other founders")
		}
		return request.Founding != nil && address != c.Nodes[0].Address
	})
}

func TestInitInterruptedAfterFirstFounderCompletesByItself(t *testing.T) {
	c := startEmptyFounders(t)
	c.killBeforeFounding()
	c.restartNodes(3, 2, 1)
	c.requireOneCluster()
	c.waitForLogText(3, "founded the cluster")
	c.requireCommandFailure("already initialized", "cluster", "init")
}

func TestDelayedInitGivesWipedFounderNoReplicas(t *testing.T) {
	c := startEmptyFounders(t)
	records, call := make(chan *api.ClusterRecord, len(founderIDs)), bootstrap.NewCall(nil, "")
	c.initializeUntil(func(address string, request *api.Bootstrap) bool {
		if request.Founding != nil && address != c.Nodes[0].Address {
			records <- request.Founding
			return true
		}
		return false
	})
	c.requireOneCluster()
	c.requireSuccess(c.Stop())
	c.wipeNodes(founderIDs...)
	c.restartNodes(founderIDs...)
	// The requests that the interrupted command had yet to send arrive now.
	record := <-records
	for _, address := range c.listAddresses(founderIDs...) {
		for _, request := range []*api.Bootstrap{{Prepare: true}, {Founding: record}} {
			if state, err := call(c.ctx, address, request); err != nil || state.Record != nil {
				t.Fatalf("the node at %s answered %v, %v, expected it to stay empty", address, state, err)
			}
		}
	}
}

func TestInitNeedsAdminRole(t *testing.T) {
	t.Parallel()
	c := startLocalCluster(t.Context(), t, testTimeout, localcluster.Options{NodeCount: 1, PartitionCount: 1, TLS: true})
	t.Cleanup(c.stopAndCheckLogs)
	c.wipeNodes(1)
	c.removeFlag(1, "--initial-nodes")
	c.restartNodes(1)
	c.requireCommandFailure(`this request requires "admin"`, "cluster", "init", "--certs-dir", c.GetCertificateDirectory("application"))
	c.requireCommandFailure("waits", "put", "alice", "1")
	c.runCommand("cluster", "init")
	c.runCommand("put", "alice", "1")
}
