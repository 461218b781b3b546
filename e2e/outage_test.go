package e2e

import (
	"context"
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/internal/localcluster"
	"github.com/handoffdb/handoffdb/internal/testbinary"
)

func TestLimitedScanIgnoresLaterUnavailablePartition(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx}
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
	c.checkCommands(
		commandCase{arguments: []string{"scan", "", "", "--limit", "1"}, expected: "alice\t1\n"},
		commandCase{arguments: []string{"scan", "", "", "--limit", "2"}, expected: "alice\t1\nbob\t2\n"},
	)
	for _, limit := range []string{"3", "0"} {
		c.requireCommandFailure("partition 2: context deadline exceeded (last failure: no leader is available: ", "scan", "", "", "--limit", limit, "--timeout", "2s")
	}
}
