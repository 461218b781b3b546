package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// The simulator removes the counters from a node's status.
func TestLeaderReportHasCountersThatPlacementReads(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	operator, err := admin.Connect(t.Context(), cluster.GetClientConfig())
	require.NoError(t, err)
	defer operator.Close()
	report, err := operator.GetLeaderReport(t.Context(), 1)
	require.NoError(t, err)
	require.Contains(t, report.Counters, metrics.RequestsShed.GetName())
	require.Contains(t, report.Counters, metrics.SaturatedMicroseconds.GetName())
}
