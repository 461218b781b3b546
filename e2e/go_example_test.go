package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestGoExampleReportsPaidOrderWhenFloorFailsFirst(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "payment")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "../examples/go").CombinedOutput(); err != nil {
		t.Fatalf("build the example: %v\n%s", err, output)
	}
	c := startCluster(t)
	requirePaymentOutput := func(order, expected string) {
		t.Helper()
		output, err := exec.CommandContext(c.ctx, binary, c.GetClientConfig().Endpoints[0], order, "alice", "zoe", "70").CombinedOutput()
		if string(output) != expected+"\n" {
			t.Fatalf("payment of %s printed %q and ended with %v, expected %q", order, output, err, expected)
		}
	}
	c.commitRows(rows{"alice/balance": "100"})
	c.splitAt("alice/ledger")
	requirePaymentOutput("order-1", "paid")

	// The shared lock delays the Insert, so the floor fails first. It does not delay a Get.
	reader := c.store.Begin()
	defer reader.Rollback()
	_, _, err := reader.Get(c.ctx, []byte("alice/ledger/order-1"))
	c.requireSuccess(err)
	requirePaymentOutput("order-1", "already paid")
	requirePaymentOutput("order-2", "alice has less than 70")
}
