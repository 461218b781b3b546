package bench

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestUsageIsUnknownAcrossRestart(t *testing.T) {
	ctx := t.Context()
	h, err := Open(ctx, Options{Progress: io.Discard, Temporary: localcluster.Options{Binary: testbinary.GetPath(t), PartitionCount: 1}})
	require.NoError(t, err)
	defer func() { require.NoError(t, h.Close()) }()
	fetchStatus := func() clusterStatus {
		var status clusterStatus
		require.Eventually(t, func() bool {
			status, err = h.fetchClusterStatus(ctx)
			return err == nil
		}, recoveryTimeout, slowPollInterval)
		return status
	}
	before := fetchStatus()
	_, _, err = fetchStatus().getUsageSince(before)
	require.NoError(t, err)

	require.NoError(t, h.processes.Kill(2))
	require.NoError(t, h.processes.Restart(2))
	_, _, err = fetchStatus().getUsageSince(before)
	require.ErrorContains(t, err, "node 2 has restarted")
}
