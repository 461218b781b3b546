package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/security"
)

// TestAuthorityRotationRefusesNoClient follows the steps of docs/security.md.
func TestAuthorityRotationRefusesNoClient(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{TLS: true})
	nodeDirectory, adminDirectory := cluster.GetCertificateDirectory(security.RoleNode), cluster.GetCertificateDirectory(security.RoleAdmin)
	runCommand := func(arguments ...string) {
		output, err := exec.CommandContext(t.Context(), testbinary.GetPath(t), arguments...).CombinedOutput()
		require.NoError(t, err, "handoffdb %q printed %s", arguments, output)
	}
	// reloadNodes checks all ports after each node's reload, so with mixed certificates too.
	reloadCount := 0
	reloadNodes := func() {
		reloadCount++
		config := loadConfig(t, adminDirectory)
		for _, node := range cluster.Nodes {
			require.NoError(t, syscall.Kill(node.PID, syscall.SIGHUP))
			require.Eventually(t, func() bool {
				content, _ := os.ReadFile(cluster.GetLogPath(node.ID))
				return strings.Count(string(content), "reloaded certificates") == reloadCount
			}, testTimeout, 5*time.Millisecond)
			require.True(t, isClientAccepted(t, node, config) && isHTTPAccepted(node, config) && isGatewayAccepted(t, node, config),
				"node %d refuses the client after reload %d", node.ID, reloadCount)
			runCommand("put", "key", "value", "--cluster", cluster.Directory)
		}
	}
	writeAuthorities := func(content []byte) {
		for _, directory := range []string{nodeDirectory, adminDirectory} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), content, 0o644))
		}
	}
	previous, authority := loadConfig(t, adminDirectory), t.TempDir()
	runCommand("cert", "ca", "--dir", authority)
	oldAuthority, err := os.ReadFile(filepath.Join(nodeDirectory, "ca.crt"))
	require.NoError(t, err)
	newAuthority, err := os.ReadFile(filepath.Join(authority, "ca.crt"))
	require.NoError(t, err)
	writeAuthorities(append(oldAuthority, newAuthority...))
	reloadNodes()

	runCommand("cert", "node", "--ca-dir", authority, "--dir", nodeDirectory, "--hosts", "127.0.0.1", "--overwrite")
	reloadNodes()
	runCommand("cert", "client", "--ca-dir", authority, "--dir", adminDirectory, "--role", "admin", "--overwrite")
	reloadNodes()

	writeAuthorities(newAuthority)
	reloadNodes()
	previous.RootCAs = loadConfig(t, adminDirectory).RootCAs
	require.False(t, isClientAccepted(t, cluster.Nodes[0], previous), "a certificate of the removed authority is accepted")
}
