package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func (c *testCluster) waitForTransfer(partitionID, nodeID uint64) {
	c.t.Helper()
	c.waitUntil("the leader has moved", func() bool {
		_, err := c.admin.TransferLeader(c.ctx, partitionID, nodeID)
		return err == nil
	})
}

// Expected to fail: the abort's cause must be "failover", without which the Java client does not replay the transaction.
func TestKnownIssueCoordinatorOfReleaseHidesFailover(t *testing.T) {
	c := startClusterOfRelease(t, testbinary.GetRelease(t, 4))
	c.attachToCluster()
	c.restartWithBuild(3, testbinary.Current)
	// After a transfer, the balancer leaves the coordinator's leader on node 2.
	c.waitForTransfer(1, 1)
	c.waitForTransfer(1, 2)
	c.waitForTransfer(2, 1)
	target := gateway.NewGatewayClient(c.dialGateway(3))
	token := c.executeOnGateway(target, newWriteRequest(c.beginOnGateway(target, "alice").Token, rows{"alice": "1", "zoe": "1"})).Token
	c.requireSuccess(c.Kill(1))
	var trailer metadata.MD
	_, err := target.Execute(c.ctx, newWriteRequest(token, rows{"zoe": "2"}), grpc.Trailer(&trailer))
	c.requireCode(err, codes.Aborted)
	require.Empty(t, trailer.Get("handoffdb-cause"))
}

// Expected to fail: the node must store its receipt, as in TestReceiptIsStoredAcrossFailoverOfDistantMetadataLeader.
func TestKnownIssueReleaseStoresNoReceiptAcrossFailover(t *testing.T) {
	// The receipt's round trips and the failover exceed the release's timeout of 2 s on any machine.
	const roundTrip = 400 * time.Millisecond
	t.Parallel()
	options := localcluster.Options{Directory: t.TempDir(), Binary: testbinary.GetRelease(t, 4).GetPath(t), NodeCount: api.MaxVoterCount, PartitionCount: api.MaxVoterCount}
	c := startProxiedCluster(t, options)
	c.waitUntil("the metadata partition has five voters", func() bool {
		return len(c.locatePartition(api.MetadataPartitionID).Partition.Voters) == api.MaxVoterCount
	})
	c.waitUntilHealthy()
	c.waitUntil("node 1 is drained", func() bool { return c.admin.Drain(c.ctx, 1) == nil })
	c.waitForTransfer(api.MetadataPartitionID, 2)
	c.mesh.SetRoundTrip(roundTrip)
	c.pauseNodes(2)
	c.requireSuccess(c.Terminate(1))
	c.requireSuccess(c.Kill(2))
	c.mesh.SetRoundTrip(0)
	log, err := os.ReadFile(c.GetLogPath(1))
	c.requireSuccess(err)
	require.NotContains(t, string(log), "stored the stop receipt")
}
