package server_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func TestWaitingNodeReloadsCertificates(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{TLS: true})
	node := cluster.Nodes[0]
	require.NoError(t, cluster.Stop())
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Remove(cluster.GetLogPath(node.ID)))
	require.NoError(t, cluster.Restart(node.ID))
	waitForLog(t, cluster, node.ID, "waiting for a cluster")

	authority := createAuthority(t)
	issueCertificate(t, authority, security.RoleNode, cluster.GetCertificateDirectory(security.RoleNode))
	current := issueCertificate(t, authority, security.RoleAdmin, t.TempDir())
	require.NotZero(t, cluster.Nodes[0].PID)
	require.NoError(t, syscall.Kill(cluster.Nodes[0].PID, syscall.SIGHUP))
	waitForLog(t, cluster, node.ID, "reloaded certificates")
	conn, err := transport.Dial(t.Context(), node.Address, transport.DialOptions{TLS: current, AcceptsWaiting: true})
	require.NoError(t, err)
	conn.Close()
}
