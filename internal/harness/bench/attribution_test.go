package bench

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// Without handoffs, a switch loses an open transaction just as a failover does.
func TestTracerDistinguishesSwitchFromFailover(t *testing.T) {
	ctx := t.Context()
	h, err := Open(ctx, Options{Progress: io.Discard, Temporary: localcluster.Options{
		Binary: testbinary.GetPath(t), PartitionCount: 1, ServerArguments: []string{"--no-handoff"},
	}})
	require.NoError(t, err)
	defer func() { require.NoError(t, h.Close()) }()
	target := h.partitions[0]
	key := target.formatPrefix(h.name)

	for _, expected := range []string{attributionSwitch, attributionFailover} {
		route, err := h.locatePartition(ctx, target)
		require.NoError(t, err)
		startTime, txn := time.Now(), h.probeClient.Begin()
		require.NoError(t, txn.Put(ctx, key, nil))
		require.NoError(t, txn.Flush(ctx))
		if expected == attributionSwitch {
			require.NoError(t, h.transferToNextVoter(ctx, target, route))
		} else {
			require.NoError(t, h.processes.Kill(route.LeaderId))
		}
		tracer := &abortTracer{harness: h}
		tracer.traceAttempt(ctx, startTime, txn.Commit(ctx), key, key)
		figures := tracer.waitForFigures()
		if records := figures.AbortRecords; len(records) != 1 || records[0].Attribution != expected || len(records[0].Partitions) != 1 ||
			records[0].Partitions[0].PartitionID != target.id || (figures.FailoverAborts == 1) != (expected == attributionFailover) {
			t.Errorf("figures are %+v, expected one abort on partition %d by a %s", figures, target.id, expected)
		}
	}
}
