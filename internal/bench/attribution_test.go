package bench

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/localcluster"
	"github.com/handoffdb/handoffdb/internal/testbinary"
)

// Without handoffs, a switch loses an open transaction just as a failover does.
func TestTracerDistinguishesSwitchFromFailover(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx := t.Context()
	h, err := Open(ctx, Options{Progress: io.Discard, Temporary: localcluster.Options{
		Binary: testbinary.GetPath(t), PartitionCount: 1, ServerArguments: []string{"--no-handoff"},
	}})
	requireSuccess(err)
	defer func() { requireSuccess(h.Close()) }()
	target := h.partitions[0]
	key := target.formatPrefix(h.name)

	for _, expected := range []string{attributionSwitch, attributionFailover} {
		route, err := h.locatePartition(ctx, target)
		requireSuccess(err)
		startTime, txn := time.Now(), h.probeClient.Begin()
		requireSuccess(txn.Put(ctx, key, nil))
		requireSuccess(txn.Flush(ctx))
		if expected == attributionSwitch {
			requireSuccess(h.transferToNextVoter(ctx, target, route))
		} else {
			requireSuccess(h.processes.Kill(route.LeaderId))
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
