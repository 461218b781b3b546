package e2e

import (
	"crypto/tls"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

func (c *testCluster) dialSecureGateway(config *tls.Config) *grpc.ClientConn {
	conn, err := grpc.NewClient(c.Nodes[0].GatewayAddress, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	c.requireSuccess(err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

func (c *testCluster) getSecureStatusCode(config *tls.Config, path string) int {
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}, Timeout: testTimeout}
	response, err := httpClient.Get("https://" + c.Nodes[0].HTTPAddress + path)
	c.requireSuccess(err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestNodeWaitFailsWithoutPermission(t *testing.T) {
	c := startSecureCluster(t)
	directory, _ := c.issueCertificate("--role", "application")
	c.requireCommandFailure(`certificate has role "application"`, "node", "wait", "--caught-up", "--certs-dir", directory)
}

func TestReaderReadsButChangesNothing(t *testing.T) {
	c := startSecureCluster(t)
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	open := c.begin(c.store, rows{"bob": "3"})
	openID := open.ID()
	directory, config := c.issueCertificate("--role", "reader")
	alice, zoe := []byte("alice"), []byte("zoe")

	reader, err := client.Connect(c.ctx, client.Config{Endpoints: c.GetEndpoints(), TLS: config})
	c.requireSuccess(err)
	defer reader.Close()
	snapshot, err := reader.OpenSnapshot(c.ctx, nil, nil)
	c.requireSuccess(err)
	value, _, err := snapshot.Get(c.ctx, zoe)
	snapshot.Close()
	require.Equal(t, "2", string(value), "snapshot read ended with %v", err)
	_, statusErr := reader.GetStatus(c.ctx, openID)
	for name, err := range map[string]error{
		"put":            reader.Put(c.ctx, alice, nil),
		"two partitions": reader.Apply(c.ctx, client.Delete(alice), client.Delete(zoe)),
		"shared lock":    reader.Run(c.ctx, func(txn *client.Txn) error { _, _, err := txn.Get(c.ctx, alice); return err }),
		"exclusive lock": reader.Run(c.ctx, func(txn *client.Txn) error { _, _, err := txn.GetForUpdate(c.ctx, alice); return err }),
		"status":         statusErr,
	} {
		require.ErrorIs(t, err, client.ErrPermissionDenied, name)
		require.NotErrorAs(t, err, new(*client.OutcomeUnknownError), name)
	}

	for command, expected := range map[string]string{
		"get alice": "1", "scan a zz": "zoe", "node list": "up", "partition list": "LEADER", "partition locate zoe": `"id":2`,
		"txn list": openID.String(), "txn status --inspect " + openID.String(): "undecided",
		"backup create " + filepath.Join(t.TempDir(), "backup"): "2 rows",
	} {
		require.Contains(t, c.runCommand(append(strings.Fields(command), "--certs-dir", directory)...), expected, command)
	}
	for _, command := range []string{
		"put alice 0", "delete alice", "txn status " + openID.String(), "node drain 1", "node decommission 3",
		"partition split q", "partition transfer-leader 1 --to 2", "partition move 1 --from 1 --to 2",
	} {
		c.requireCommandFailure(`certificate has role "reader"`, append(strings.Fields(command), "--certs-dir", directory)...)
	}

	conn := c.dialSecureGateway(config)
	target := gateway.NewGatewayClient(conn)
	_, err = healthapi.NewHealthClient(conn).Check(c.ctx, &healthapi.HealthCheckRequest{})
	c.requireSuccess(err)
	scan, err := target.Scan(c.ctx, &gateway.ScanRequest{})
	c.requireSuccess(err)
	page, err := scan.Recv()
	require.Len(t, page.GetRows(), 2, "scan ended with %v", err)
	_, err = target.GetStatus(c.ctx, &gateway.GetStatusRequest{TransactionId: openID.String(), Inspect: true})
	c.requireSuccess(err)
	_, err = target.GetStatus(c.ctx, &gateway.GetStatusRequest{TransactionId: openID.String()})
	c.requireCode(err, codes.PermissionDenied)
	// A valid token gives a reader no further rights.
	token := c.beginOnGateway(gateway.NewGatewayClient(c.dialSecureGateway(c.GetClientConfig().TLS)), "alice").Token
	_, err = target.Execute(c.ctx, &gateway.ExecuteRequest{Token: token})
	c.requireCode(err, codes.PermissionDenied)
	_, err = target.Commit(c.ctx, &gateway.CommitRequest{Token: token})
	c.requireCode(err, codes.PermissionDenied)
	_, err = target.Rollback(c.ctx, &gateway.RollbackRequest{Token: token})
	c.requireCode(err, codes.PermissionDenied)

	for path, expected := range map[string]int{
		"/": http.StatusOK, "/console/state": http.StatusOK, "/metrics": http.StatusOK, "/healthz": http.StatusOK,
		"/debug/pprof/": http.StatusForbidden, "/debug/pprof/cmdline": http.StatusForbidden,
	} {
		require.Equal(t, expected, c.getSecureStatusCode(config, path), path)
	}
	require.Equal(t, http.StatusOK, c.getSecureStatusCode(c.GetClientConfig().TLS, "/debug/pprof/cmdline"))

	c.requireSuccess(open.Commit(c.ctx))
	c.requireRows(rows{"alice": "1", "bob": "3", "zoe": "2"})
}
