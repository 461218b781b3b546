package server_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/txn/snapshot"
)

// openSnapshotFunc opens a snapshot of ["a", "b") and leaves it open.
type openSnapshotFunc func() error

func connectAs(t *testing.T, cluster *localcluster.Cluster, role security.Role) *client.Client {
	config := cluster.GetClientConfig()
	config.TLS = loadConfig(t, cluster.GetCertificateDirectory(role))
	store, err := client.Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func newDirectOpener(t *testing.T, cluster *localcluster.Cluster, role security.Role) openSnapshotFunc {
	store := connectAs(t, cluster, role)
	return func() error {
		_, _, err := store.OpenDetachedSnapshot(t.Context(), []byte("a"), []byte("b"), time.Hour)
		return err
	}
}

func dialGatewayAs(t *testing.T, cluster *localcluster.Cluster, role security.Role) gateway.GatewayClient {
	config := loadConfig(t, cluster.GetCertificateDirectory(role))
	conn, err := grpc.NewClient(cluster.Nodes[0].GatewayAddress, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return gateway.NewGatewayClient(conn)
}

func newGatewayOpener(t *testing.T, cluster *localcluster.Cluster, role security.Role) openSnapshotFunc {
	caller := dialGatewayAs(t, cluster, role)
	return func() error {
		request := &gateway.OpenSnapshotRequest{Start: []byte("a"), End: []byte("b"), TimeoutMs: uint32(time.Hour.Milliseconds())}
		_, err := caller.OpenSnapshot(t.Context(), request)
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

func TestGatewayCallerWithAllPinsDoesNotBlockOtherGatewayCallers(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true})
	exhaustPins(t, newGatewayOpener(t, cluster, security.RoleReader))
	require.NoError(t, newGatewayOpener(t, cluster, security.RoleApplication)())
	require.NoError(t, newDirectOpener(t, cluster, security.RoleNode)(), "snapshot of a node")
	require.ErrorContains(t, newDirectOpener(t, cluster, security.RoleReader)(), "open snapshots", "direct connection of the certificate")

	// A scan of one page needs no pin.
	store := connectAs(t, cluster, security.RoleApplication)
	for _, key := range []string{"a1", "a2", "a3"} {
		require.NoError(t, store.Put(t.Context(), []byte(key), make([]byte, api.MaxValueBytes)))
	}
	scanRange := func(role security.Role) error {
		stream, err := dialGatewayAs(t, cluster, role).Scan(t.Context(), &gateway.ScanRequest{Range: &gateway.Range{Start: []byte("a"), End: []byte("b")}})
		for err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	require.ErrorIs(t, scanRange(security.RoleApplication), io.EOF)
	require.ErrorContains(t, scanRange(security.RoleReader), "open snapshots")
}

func TestClientCannotChooseOwnerOfItsPins(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true})
	exhaustPins(t, newDirectOpener(t, cluster, security.RoleReader))
	_, err := connectAs(t, cluster, security.RoleReader).OpenSnapshot(platform.WithPinOwnerID(t.Context(), 7), []byte("a"), []byte("b"))
	require.ErrorContains(t, err, "open snapshots")
}
