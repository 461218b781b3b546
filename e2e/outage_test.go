package e2e

import (
	"context"
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// startPartialOutage returns a cluster in which only partition 2 has no majority.
func startPartialOutage(t *testing.T) (c *testCluster, runningID uint64) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c = &testCluster{t: t, ctx: ctx}
	var err error
	c.Cluster, err = localcluster.Start(ctx, localcluster.Options{
		Directory: t.TempDir(), Binary: testbinary.GetPath(t), NodeCount: 4, SplitKeys: []string{"m"},
	})
	c.requireSuccess(err)
	c.attachToCluster()
	c.commitRows(rows{"alice": "1", "bob": "2", "zoe": "3"})

	// Partition 2 loses two voters, of which only one is a voter of partition 1.
	first, second := c.locatePartition(1).Partition.Voters, c.locatePartition(2).Partition.Voters
	for _, isShared := range []bool{false, true} {
		c.requireSuccess(c.Kill(second[slices.IndexFunc(second, func(id uint64) bool { return slices.Contains(first, id) == isShared })]))
	}
	return c, first[slices.IndexFunc(first, func(id uint64) bool { return !slices.Contains(second, id) })]
}

func TestLimitedScanIgnoresLaterUnavailablePartition(t *testing.T) {
	c, _ := startPartialOutage(t)
	c.checkCommands(
		commandCase{arguments: []string{"scan", "", "", "--limit", "1"}, expected: "alice\t1\n"},
		commandCase{arguments: []string{"scan", "", "", "--limit", "2"}, expected: "alice\t1\nbob\t2\n"},
	)
	for _, limit := range []string{"3", "0"} {
		c.requireCommandFailure("partition 2: context deadline exceeded (last failure: no leader is available: ", "scan", "", "", "--limit", limit, "--timeout", "2s")
	}
}

func TestGatewayScansOfUnavailablePartitionDelayNoOthers(t *testing.T) {
	c, runningID := startPartialOutage(t)
	target := gateway.NewGatewayClient(c.dialGateway(runningID))
	// One connection may have 64 scans in progress.
	for range 100 {
		_, err := target.Scan(c.ctx, &gateway.ScanRequest{Range: &gateway.Range{Start: []byte("x")}})
		c.requireSuccess(err)
	}
	// The second scan arrives after all others have begun to wait.
	for range 2 {
		stream, err := target.Scan(c.ctx, &gateway.ScanRequest{Range: &gateway.Range{End: []byte("c")}})
		c.requireSuccess(err)
		if page, err := stream.Recv(); len(page.GetRows()) != 2 {
			t.Fatalf("Recv returned {%v} and %v, expected 2 rows", page, err)
		}
	}
}
