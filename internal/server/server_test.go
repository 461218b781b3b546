package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// testTimeout fails a test that would otherwise hang.
const testTimeout = time.Minute

func TestMain(m *testing.M) { testbinary.Main(m) }

func startCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Directory, options.Binary, options.PartitionCount = t.TempDir(), testbinary.GetPath(t), 6
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return cluster
}

// waitForLog returns once the log of a node contains text.
func waitForLog(t *testing.T, cluster *localcluster.Cluster, id uint64, text string) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(5 * time.Millisecond) {
		content, err := os.ReadFile(cluster.GetLogPath(id))
		require.NoError(t, err)
		if strings.Contains(string(content), text) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("log of node %d lacks %q:\n%s", id, text, content)
		}
	}
}

func exchangeRequest(t *testing.T, conn *transport.Conn, request *api.Request) *api.Response {
	t.Helper()
	request.Id = 1
	conn.Send(request)
	conn.Flush()
	response := &api.Response{}
	require.NoError(t, conn.Receive(response))
	return response
}

func newStatusRequest() *api.Request {
	return &api.Request{Body: &api.Request_GetNodeStatus{GetNodeStatus: &api.GetNodeStatus{}}}
}

func TestStatusIncludesResourceUsage(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	conn, err := transport.Dial(t.Context(), cluster.Nodes[0].Address, transport.DialOptions{})
	require.NoError(t, err)
	defer conn.Close()
	status := exchangeRequest(t, conn, newStatusRequest()).NodeStatus
	if status.GetCpuNanoseconds() <= 0 || status.GetResidentBytes() < 1<<20 {
		t.Errorf("status has %d ns of CPU and %d resident bytes", status.GetCpuNanoseconds(), status.GetResidentBytes())
	}
}

func TestTerminateHandsOverLeaders(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	require.NoError(t, cluster.Terminate(1))
	waitForLog(t, cluster, 1, "msg=drained")
}

func TestTerminateDoesNotWaitWithoutSuccessor(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	require.NoError(t, cluster.Terminate(1))
	waitForLog(t, cluster, 1, "has_successor=false")
}

func TestWipedFounderWithOtherSplitKeysGetsPartitionsOfCluster(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	otherKeysPath := filepath.Join(t.TempDir(), "split-keys.txt")
	require.NoError(t, os.WriteFile(otherKeysPath, []byte("m\n"), 0o600))
	founder := &cluster.Nodes[2]
	founder.Arguments = append(founder.Arguments, "--split-keys-file", otherKeysPath)
	require.NoError(t, cluster.Kill(founder.ID))
	require.NoError(t, os.RemoveAll(founder.DataDirectory))
	require.NoError(t, cluster.Restart(founder.ID))
	waitForLog(t, cluster, founder.ID, "joined the cluster without replicas")
	conn, err := transport.Dial(t.Context(), founder.Address, transport.DialOptions{})
	require.NoError(t, err)
	defer conn.Close()
	const expectedCount = 7 // with the metadata partition
	require.Eventually(t, func() bool {
		return len(exchangeRequest(t, conn, newStatusRequest()).NodeStatus.Replicas) == expectedCount
	}, testTimeout, 5*time.Millisecond)
}

func TestServerRefusesToStart(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	node := cluster.Nodes[0]
	wildcard := strings.Replace(node.Address, "127.0.0.1", "0.0.0.0", 1)
	testCases := []struct {
		name      string
		arguments []string
		expected  string
	}{
		{"locked directory", nil, "in use by process"},
		{"occupied port", []string{"--data-dir", t.TempDir()}, "address already in use"},
		{"public port without TLS", []string{"--listen", wildcard}, "listen address: " + wildcard + " is not a loopback"},
		{"public HTTP port without TLS", []string{"--http-address", wildcard}, "HTTP address: " + wildcard + " is not a loopback"},
		{"public gateway without TLS", []string{"--gateway-address", wildcard}, "gateway address: " + wildcard + " is not a loopback"},
		{"missing certificates", []string{"--certs-dir", t.TempDir()}, "load certificate"},
		{"not a founder", []string{"--node-id", "9"}, "omits this node's ID 9"},
		{"repeated founder", []string{"--initial-nodes", "1=" + node.HTTPAddress}, "repeats an ID"},
		{"malformed override", []string{"--peer-address", "2"}, "expected ID=HOST:PORT"},
		{"size without unit", []string{"--cache-size", "64"}, "such as 512MiB"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			// The running node holds the data directory and the ports, so this
			// process cannot serve even if the check under test is missing.
			output, err := exec.CommandContext(t.Context(), node.Arguments[0], slices.Concat(node.Arguments[1:], testCase.arguments)...).CombinedOutput()
			if err == nil || !strings.Contains(string(output), testCase.expected) {
				t.Errorf("server %v: %v, output %q, expected a failure with %q", testCase.arguments, err, output, testCase.expected)
			}
		})
	}
}
