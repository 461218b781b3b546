package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	healthapi "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func (c *testCluster) fetchPage(nodeID uint64, path string) (statusCode int, body string) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+c.Nodes[nodeID-1].HTTPAddress+path, nil)
	c.requireSuccess(err)
	response, err := http.DefaultClient.Do(request)
	c.requireSuccess(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	c.requireSuccess(err)
	return response.StatusCode, string(content)
}

func (c *testCluster) requirePage(nodeID uint64, path string, expectedCode int, expectedTexts ...string) {
	c.t.Helper()
	code, body := c.fetchPage(nodeID, path)
	for _, expected := range expectedTexts {
		if code != expectedCode || !strings.Contains(body, expected) {
			c.t.Fatalf("%s on node %d has status %d and body %q, expected %d and %q", path, nodeID, code, body, expectedCode, expected)
		}
	}
}

func TestMetricsTellHandoffsFromRebuilds(t *testing.T) {
	c := startCluster(t)
	txn := c.begin(c.connect(true), rows{"alice": "1", "zoe": "1"})
	c.switchLeaders(2)
	c.requirePage(2, "/metrics", http.StatusOK, "\nhandoffdb_open_transactions 2\n", "\nhandoffdb_ready 1\n", "\nprocess_cpu_seconds_total ",
		`handoffdb_contexts_restored_total{method="handoff"} 2`, `handoffdb_contexts_restored_total{method="rebuild"} 0`)
	c.requireSuccess(c.Kill(2))
	c.requireSuccess(txn.Commit(c.ctx))
	rebuildCount := 0
	for _, nodeID := range []uint64{1, 3} {
		_, body := c.fetchPage(nodeID, "/metrics")
		_, line, _ := strings.Cut(body, `handoffdb_contexts_restored_total{method="rebuild"}`)
		var count int
		_, err := fmt.Sscan(line, &count)
		c.requireSuccess(err)
		rebuildCount += count
	}
	if rebuildCount != 2 {
		t.Errorf("metrics count %d rebuilds, expected 2", rebuildCount)
	}
}

func TestReadinessReportsDrainAndRecovery(t *testing.T) {
	c := startCluster(t)
	c.requirePage(1, "/readyz", http.StatusOK, "ok")
	c.requireSuccess(c.admin.Drain(c.ctx, 1))
	c.requirePage(1, "/readyz", http.StatusServiceUnavailable, "draining")
	c.requirePage(1, "/healthz", http.StatusOK, "ok")

	c.requireSuccess(c.Stop())
	c.requireSuccess(c.Restart(2))
	c.requirePage(2, "/readyz", http.StatusServiceUnavailable, "recovering: waiting for nodes")
	c.requireSuccess(c.Restart(1))
	c.requireSuccess(c.Restart(3))
	c.waitUntil("node 2 is ready", func() bool {
		code, _ := c.fetchPage(2, "/readyz")
		return code == http.StatusOK
	})
}

func TestDecommissionedNodeAnswersHealthChecks(t *testing.T) {
	c := startLoadedCluster(t, localcluster.Options{})
	c.addNode()
	c.runCommand("node", "decommission", "4")
	c.requirePage(4, "/readyz", http.StatusServiceUnavailable, "was decommissioned")
	c.requirePage(4, "/healthz", http.StatusOK, "ok")
	c.requirePage(4, "/metrics", http.StatusOK, "\nhandoffdb_ready 0\n")
	response, err := healthapi.NewHealthClient(c.dialGateway(4)).Check(c.ctx, &healthapi.HealthCheckRequest{})
	if response.GetStatus() != healthapi.HealthCheckResponse_NOT_SERVING {
		t.Errorf("Check = %v, %v, expected NOT_SERVING", response, err)
	}
}
