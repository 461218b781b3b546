package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
)

// A token with the tag from before the loss could be that of a lost commit, and would be refused.
func TestGatewayThatWasIdleDuringLossCommitsAfterIt(t *testing.T) {
	c := startCluster(t)
	idle := c.connectGateways()[0]
	c.requireSuccess(errors.Join(c.Kill(2), c.Kill(3), os.RemoveAll(c.getDataDirectory(2)), os.RemoveAll(c.getDataDirectory(3)), c.Restart(2), c.Restart(3)))
	c.waitUntil("both partitions and the metadata report their loss", func() bool {
		plan, err := unsaferecovery.NewRunner(c.admin).PlanRecovery(c.ctx, nil)
		return err == nil && len(plan.Partitions) == 3 && plan.HasLoss()
	})
	c.runCommand("partition", "recover", "--accept-loss")
	_, err := idle.Commit(c.ctx, &gateway.CommitRequest{Token: c.beginOnGateway(idle, "alice").Token, Operations: []*gateway.Operation{newCredit("alice")}})
	c.requireSuccess(err)
}
