package server_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// largeKey sorts first, so it belongs to partition 1.
var largeKey = []byte{0}

func connectClient(t *testing.T, cluster *localcluster.Cluster) (context.Context, *client.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	t.Cleanup(cancel)
	store, err := client.Connect(ctx, cluster.GetClientConfig())
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return ctx, store
}

func dialNode(t *testing.T, node localcluster.Node) *transport.Conn {
	t.Helper()
	conn, err := transport.Dial(t.Context(), node.Address, transport.DialOptions{})
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func findInteger(t *testing.T, pattern string, text []byte) int {
	t.Helper()
	match := regexp.MustCompile(pattern).FindSubmatch(text)
	require.NotNil(t, match, "no match of %q", pattern)
	value, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return value
}

func getClosedCount(t *testing.T, node localcluster.Node, reason string) int {
	t.Helper()
	response, err := http.Get("http://" + node.HTTPAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return findInteger(t, `handoffdb_connections_closed_total\{reason="`+reason+`"\} (\d+)`, body)
}

func requireMaxPeakMemory(t *testing.T, node localcluster.Node, maxMiB int) {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	require.NoError(t, err)
	peakMiB := findInteger(t, `VmHWM:\s*(\d+) kB`, status) >> 10
	t.Logf("peak memory of node %d: %d MiB", node.ID, peakMiB)
	require.LessOrEqual(t, peakMiB, maxMiB)
}

func runConcurrently(t *testing.T, count int, task func(index int) error) {
	t.Helper()
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return task(index) })
	}
	require.NoError(t, group.Wait())
}

func checkLargeValue(value []byte, err error) error {
	if err == nil && len(value) != api.MaxValueBytes {
		return fmt.Errorf("value has %d bytes, expected %d", len(value), api.MaxValueBytes)
	}
	return err
}

func startWithLargeValue(t *testing.T, nodeCount int) (context.Context, *localcluster.Cluster, *client.Client) {
	cluster := startCluster(t, localcluster.Options{NodeCount: nodeCount})
	ctx, store := connectClient(t, cluster)
	require.NoError(t, store.Put(ctx, largeKey, make([]byte, api.MaxValueBytes)))
	return ctx, cluster, store
}

func restartWithDescriptorLimit(t *testing.T, cluster *localcluster.Cluster, descriptorCount int, flags ...string) {
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		node.Arguments = slices.Concat([]string{"/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorCount), "sh"}, node.Arguments, flags)
		require.NoError(t, cluster.Restart(node.ID))
	}
}

func TestConnectionsLeaveHalfOfDescriptorsToEngineAndPeers(t *testing.T) {
	const descriptorCount = 256
	for _, loopCount := range []string{"1", "12"} {
		t.Run("loops="+loopCount, func(t *testing.T) {
			cluster := startCluster(t, localcluster.Options{NodeCount: 1})
			restartWithDescriptorLimit(t, cluster, descriptorCount, "--loops", loopCount)
			ctx, store := connectClient(t, cluster)
			require.NoError(t, store.Put(ctx, largeKey, nil))
			for range descriptorCount {
				dialNode(t, cluster.Nodes[0])
			}
			descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", cluster.Nodes[0].PID))
			require.NoError(t, err)
			require.LessOrEqual(t, len(descriptors), descriptorCount/2)
		})
	}
}

func TestLeakedConnectionsDoNotStopNodes(t *testing.T) {
	const descriptorCount = 256
	cluster := startCluster(t, localcluster.Options{})
	binary := cluster.Nodes[0].Arguments[0]
	restartWithDescriptorLimit(t, cluster, descriptorCount)
	ctx, store := connectClient(t, cluster)
	txn := store.Begin()
	_, _, err := txn.GetForUpdate(ctx, largeKey)
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		for range descriptorCount {
			dialNode(t, node)
		}
		// These never begin a handshake.
		for _, address := range []string{node.Address, node.HTTPAddress, node.GatewayAddress} {
			for range descriptorCount {
				conn, err := net.Dial("tcp", address)
				require.NoError(t, err)
				defer conn.Close()
			}
		}
	}

	require.NoError(t, txn.Commit(ctx, client.Put(largeKey, nil)))
	// The logs need new segments for these rows.
	for index := range 4 {
		require.NoError(t, putRandomRows(ctx, store, index, 1, api.MaxValueBytes))
	}
	output, err := exec.Command(binary, "node", "list", "--endpoints", cluster.Nodes[0].Address).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NotContains(t, string(output), "unreachable")
	for _, node := range cluster.Nodes {
		require.Greater(t, getClosedCount(t, node, "idle"), descriptorCount)
	}
}

func TestConcurrentLargeReadsTakeBoundedMemory(t *testing.T) {
	const readCount, maxMiB = 1000, 800
	ctx, cluster, store := startWithLargeValue(t, 1)
	snapshot, err := store.OpenSnapshot(ctx, nil, nil)
	require.NoError(t, err)
	conn, err := grpc.NewClient(cluster.Nodes[0].GatewayAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	readers := map[string]func() ([]byte, error){
		"latest": func() ([]byte, error) {
			value, _, err := store.Get(ctx, largeKey)
			return value, err
		},
		"snapshot": func() ([]byte, error) {
			value, _, err := snapshot.Get(ctx, largeKey)
			return value, err
		},
		"statement": func() (value []byte, err error) {
			err = store.Run(ctx, func(txn *client.Txn) (err error) {
				value, _, err = txn.Get(ctx, largeKey)
				return err
			})
			return value, err
		},
		"gateway": func() ([]byte, error) {
			response, err := gateway.NewGatewayClient(conn).Get(ctx, &gateway.GetRequest{Key: largeKey})
			return response.GetValue(), err
		},
		"gateway scan": func() ([]byte, error) {
			stream, err := gateway.NewGatewayClient(conn).Scan(ctx, &gateway.ScanRequest{Range: &gateway.Range{Start: largeKey, End: []byte{0, 0}}})
			if err != nil {
				return nil, err
			}
			page, err := stream.Recv()
			if err != nil {
				return nil, err
			}
			return page.Rows[0].Value, nil
		},
	}
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			runConcurrently(t, readCount, func(int) error { return checkLargeValue(read()) })
			requireMaxPeakMemory(t, cluster.Nodes[0], maxMiB)
		})
	}
	log, err := os.ReadFile(cluster.GetLogPath(1))
	require.NoError(t, err)
	require.NotContains(t, string(log), "closed connection")
}

func TestReadsThatWaitForMemoryFollowSwitches(t *testing.T) {
	ctx, cluster, store := startWithLargeValue(t, 3)
	operator, err := admin.Connect(ctx, cluster.GetClientConfig())
	require.NoError(t, err)
	defer operator.Close()
	runConcurrently(t, 300, func(index int) error {
		if index > 0 {
			return store.Run(ctx, func(txn *client.Txn) error {
				value, _, err := txn.Get(ctx, largeKey)
				return checkLargeValue(value, err)
			})
		}
		for switchIndex := range uint64(12) {
			if _, err := operator.TransferLeader(ctx, 1, switchIndex%3+1); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestClientsThatStopReadingDoNotBlockOthers(t *testing.T) {
	ctx, cluster, store := startWithLargeValue(t, 1)
	node := cluster.Nodes[0]
	// The node closes none of them until they hold its whole quota.
	for getClosedCount(t, node, "stalled") == 0 {
		conn := dialNode(t, node)
		for id := range uint64(32) {
			conn.Send(&api.Request{Id: id + 1, PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{largeKey}}}})
		}
		conn.Flush()
		value, _, err := store.Get(ctx, largeKey)
		require.NoError(t, checkLargeValue(value, err))
		requireMaxPeakMemory(t, node, 1000)
	}
}

func TestConcurrentLargeRequestsTakeBoundedMemory(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	// The node refuses this read, after it has received all 4 MB.
	request := &api.Request{Id: 1, PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{make([]byte, 4_000_000)}}}}
	conns := make([]*transport.Conn, 300)
	for index := range conns {
		conns[index] = dialNode(t, cluster.Nodes[0])
	}
	runConcurrently(t, len(conns), func(index int) error {
		conns[index].Send(request)
		conns[index].Flush()
		return conns[index].Receive(&api.Response{})
	})
	requireMaxPeakMemory(t, cluster.Nodes[0], 1000)
}
