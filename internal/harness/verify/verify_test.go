package verify

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/security"
)

func TestMain(m *testing.M) { testbinary.Main(m) }

func TestRunVerifiesLocalClusterUnderFaults(t *testing.T) {
	result, err := Run(t.Context(), Options{
		Seed: 1, Duration: 10 * time.Second, WorkerCount: 8,
		Binary: testbinary.GetPath(t), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	if err != nil || !result.Verified || len(result.FaultCounts) == 0 || result.GatewayCommittedCount == 0 {
		t.Errorf("Run = %+v, %v, expected a verified run with faults and commits through gateways", result, err)
	}
}

func TestOperatorMistakesGiveReasonsAndLoseNothing(t *testing.T) {
	for _, name := range []string{"unmount_disks", "foreign_nodes", "omit_flags", "clone_running_node", "clone_paused_node"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), Options{
				Seed: 1, Duration: 3 * time.Second, WorkerCount: 4, FaultNames: []string{name},
				Binary: testbinary.GetPath(t), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			})
			if err != nil || !result.Verified || result.FaultCounts[name] == 0 {
				t.Errorf("Run = %+v, %v, expected a verified run with that fault", result, err)
			}
		})
	}
}

func TestRunRejectsInvalidOptions(t *testing.T) {
	for _, options := range []Options{{WorkerCount: 1}, {Duration: time.Second, WorkerCount: 1, FaultNames: []string{"unknown"}}, {Duration: time.Second}, {Duration: time.Second, WorkerCount: maxWorkerCount + 1}} {
		if _, err := Run(t.Context(), options); err == nil {
			t.Errorf("Run(%+v) succeeded, expected an error", options)
		}
	}
}

func TestRunRequiresAdminRole(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: testbinary.GetPath(t), NodeCount: 1, TLS: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	config := cluster.GetClientConfig()
	config.TLS, err = security.LoadConfig(cluster.GetCertificateDirectory(security.RoleApplication))
	require.NoError(t, err)
	_, err = Run(t.Context(), Options{Duration: time.Second, WorkerCount: 1, Cluster: &config})
	require.ErrorContains(t, err, `requires "admin"`)
}
