package localcluster

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestMain(m *testing.M) { testbinary.Main(m) }

func startCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	options.Binary = testbinary.GetPath(t)
	cluster, err := Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return cluster
}

func connectClient(t *testing.T, cluster *Cluster) *client.Client {
	t.Helper()
	connection, err := client.Connect(t.Context(), cluster.GetClientConfig())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func waitForCondition(t *testing.T, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := newStartContext(t.Context())
	defer cancel(nil)
	require.NoError(t, waitUntil(ctx, check))
}

func checkStopped(cluster *Cluster) error {
	for _, node := range cluster.Nodes {
		if pid, err := cluster.GetPID(node.ID); pid != 0 || err != nil {
			return errors.Join(errors.New("a node is still running"), err)
		}
	}
	return nil
}

func TestStartReopensCluster(t *testing.T) {
	directory := t.TempDir()
	created := startCluster(t, Options{Directory: directory, PartitionCount: 4})
	require.NoError(t, connectClient(t, created).Put(t.Context(), []byte("key"), []byte("value")))

	pid := created.Nodes[0].PID
	require.NoError(t, created.Kill(2))
	if running := startCluster(t, Options{Directory: directory}); running.Nodes[0].PID != pid {
		t.Errorf("Start replaced the running process %d by %d", pid, running.Nodes[0].PID)
	}
	require.NoError(t, created.Stop())
	require.NoError(t, checkStopped(created))

	reopened := startCluster(t, Options{Directory: directory, NodeCount: 5})
	if !slices.Equal(reopened.GetEndpoints(), created.GetEndpoints()) {
		t.Errorf("endpoints are %v, expected %v", reopened.GetEndpoints(), created.GetEndpoints())
	}
	if value, _, err := connectClient(t, reopened).Get(t.Context(), []byte("key")); err != nil || string(value) != "value" {
		t.Errorf("Get = %q, %v, expected the value written before the restart", value, err)
	}
}

func TestStoppedClusterKeepsItsPorts(t *testing.T) {
	cluster := startCluster(t, Options{Directory: t.TempDir(), NodeCount: 1, PartitionCount: 1})
	require.NoError(t, cluster.Stop())
	_, port, err := net.SplitHostPort(cluster.Nodes[0].Address)
	require.NoError(t, err)
	_, err = reservePort(port)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.NoError(t, cluster.Restart(1))
}

func TestStopEndsPausedAndExternallyRestartedNodes(t *testing.T) {
	cluster := startCluster(t, Options{Directory: t.TempDir(), PartitionCount: 2})
	node := &cluster.Nodes[0]
	require.NoError(t, cluster.Kill(node.ID))
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	command := exec.CommandContext(t.Context(), node.Arguments[0], node.Arguments[1:]...)
	command.Dir = t.TempDir()
	require.NoError(t, command.Start())
	waitForCondition(t, cluster.checkLeaders)
	require.NoError(t, cluster.Pause(2))

	loaded, err := Load(cluster.Directory)
	require.NoError(t, err)
	require.NoError(t, loaded.Stop())
	require.NoError(t, checkStopped(cluster))
	require.NoError(t, command.Wait())
}

func TestNodesEndWithForegroundCommand(t *testing.T) {
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), testbinary.GetPath(t), "cluster", "start", "--dir", directory, "--nodes", "1", "--output", "json")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	cluster, err := Load(directory)
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Stop()) }()
	if checkStopped(cluster) == nil {
		t.Fatal("no node is running after the command reported the cluster")
	}
	require.NoError(t, command.Process.Kill())
	_ = command.Wait() // It reports the kill.
	waitForCondition(t, func(context.Context) error { return checkStopped(cluster) })
}

func TestFailedCreationReportsOutputAndLeavesNoCluster(t *testing.T) {
	options := Options{Directory: t.TempDir(), Binary: testbinary.GetPath(t), ServerArguments: []string{"--retention", "0s"}}
	if _, err := Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "--retention is 0s") {
		t.Errorf("Start = %v, expected the server's error", err)
	}
	if _, err := Load(options.Directory); !errors.Is(err, ErrNotFound) {
		t.Errorf("Load = %v, expected ErrNotFound", err)
	}
}

func TestLoadAcceptsCopiedManifestWithBOMAndCRLF(t *testing.T) {
	original := &Cluster{Directory: t.TempDir()}
	defer original.releasePorts()
	node, err := original.defineNode(1, "/bin/handoffdb")
	require.NoError(t, err)
	original.Nodes = []Node{node}
	require.NoError(t, original.saveLocked())
	content, err := os.ReadFile(filepath.Join(original.Directory, manifestFile))
	require.NoError(t, err)

	directory := t.TempDir()
	content = append([]byte("\uFEFF"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, manifestFile), content, 0o600))
	copied, err := Load(directory)
	require.NoError(t, err)
	expected := filepath.Join(directory, "node-1")
	if actual := copied.Nodes[0]; actual.DataDirectory != expected || !slices.Contains(actual.Arguments, expected) {
		t.Errorf("node is %+v, expected data directory %s", actual, expected)
	}
}

func TestReservedAddressesAreDistinctAcrossClusters(t *testing.T) {
	// Without reservations, 600 random ports collide with probability 99.99%.
	isTaken := map[string]bool{}
	for range 600 {
		cluster := &Cluster{}
		defer cluster.releasePorts()
		address, err := cluster.reserveAddress()
		require.NoError(t, err)
		if isTaken[address] {
			t.Fatalf("%s was reserved twice", address)
		}
		isTaken[address] = true
	}
}
