package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/linkproxy"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// Expected to fail: a reader must be able to scan two partitions whose majorities cannot reach each other, as c.store is.
func TestKnownIssueReaderCannotScanAcrossNetworkPartition(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Directory: t.TempDir(), Binary: testbinary.GetPath(t), NodeCount: 6, SplitKeys: []string{"m"}, TLS: true}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx}
	var err error
	c.Cluster, c.mesh, err = linkproxy.StartCluster(ctx, options)
	c.requireSuccess(err)
	t.Cleanup(c.mesh.Close)
	c.attachToCluster()
	expected := rows{"alice": "1", "zoe": "1"}
	c.commitRows(expected)
	_, config := c.issueCertificate("--role", "reader")
	reader := c.connectWithCertificate(config)
	firstIDs, secondIDs := c.locatePartition(1).Partition.Voters, c.locatePartition(2).Partition.Voters
	for _, firstID := range firstIDs {
		require.NotContains(t, secondIDs, firstID)
		for _, secondID := range secondIDs {
			c.mesh.Cut(firstID, secondID)
			c.mesh.Cut(secondID, firstID)
		}
	}
	defer c.mesh.Heal()
	c.requireRows(expected)
	scanCtx, cancelScan := context.WithTimeout(ctx, 5*time.Second)
	defer cancelScan()
	_, err = collectRows(reader.Scan(scanCtx, nil, nil))
	require.ErrorIs(t, err, context.DeadlineExceeded, "expected the known issue; once it is fixed, require the rows, and remove it from README.md")
}
