package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/txn/snapshot"
)

// openSnapshotFunc opens a snapshot of ["a", "b") and leaves it open.
type openSnapshotFunc func() error

func newDirectOpener(t *testing.T, cluster *localcluster.Cluster, role security.Role) openSnapshotFunc {
	config := cluster.GetClientConfig()
	config.TLS = loadConfig(t, cluster.GetCertificateDirectory(role))
	store, err := client.Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return func() error {
		_, _, err := store.OpenDetachedSnapshot(t.Context(), []byte("a"), []byte("b"), time.Hour)
		return err
	}
}

func newGatewayOpener(t *testing.T, cluster *localcluster.Cluster, role security.Role) openSnapshotFunc {
	config := loadConfig(t, cluster.GetCertificateDirectory(role))
	conn, err := grpc.NewClient(cluster.Nodes[0].GatewayAddress, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return func() error {
		request := &gateway.OpenSnapshotRequest{Start: []byte("a"), End: []byte("b"), TimeoutMs: uint32(time.Hour.Milliseconds())}
		_, err := gateway.NewGatewayClient(conn).OpenSnapshot(t.Context(), request)
		return err
	}
}

func exhaustPins(t *testing.T, openSnapshot openSnapshotFunc) {
	for range snapshot.MaxPinCount {
		require.NoError(t, openSnapshot())
	}
	require.ErrorContains(t, openSnapshot(), "open snapshots")
}

func TestCertificateWithAllPinsDoesNotBlockOthers(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true})
	exhaustPins(t, newDirectOpener(t, cluster, security.RoleReader))
	require.ErrorContains(t, newDirectOpener(t, cluster, security.RoleReader)(), "open snapshots", "second connection of the certificate")
	require.NoError(t, newDirectOpener(t, cluster, security.RoleApplication)())
	require.NoError(t, newGatewayOpener(t, cluster, security.RoleApplication)())
}

func TestGatewayCallerWithAllPinsDoesNotBlockDirectClients(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true})
	exhaustPins(t, newGatewayOpener(t, cluster, security.RoleReader))
	require.NoError(t, newDirectOpener(t, cluster, security.RoleApplication)())
}

// A gateway pins with its node's certificate, so a leader cannot distinguish its callers.
func TestKnownIssueGatewayCallerWithAllPinsBlocksOtherGatewayCallers(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true})
	exhaustPins(t, newGatewayOpener(t, cluster, security.RoleReader))
	err := newGatewayOpener(t, cluster, security.RoleApplication)()
	require.ErrorContains(t, err, "open snapshots", "the known issue is fixed: expect no error, and update the README")
}
