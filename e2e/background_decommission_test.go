package e2e

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestLocalClusterReopensAfterBackgroundDecommission(t *testing.T) {
	c := startDirectCluster(t, 4)
	c.requireSuccess(placement.StartDecommission(c.ctx, c.admin, 4))
	c.requireSuccess(placement.WaitForDecommission(c.ctx, c.admin, 4))
	c.requireSuccess(c.Stop())
	reopened, err := localcluster.Start(c.ctx, localcluster.Options{Directory: c.Directory, Binary: testbinary.GetPath(t)})
	c.requireSuccess(err)
	c.Cluster = reopened
	if members := c.ListMembers(); len(members) != 3 {
		t.Errorf("the cluster has %d members, expected 3", len(members))
	}
	c.runCommand("put", "alice", "100")
}
