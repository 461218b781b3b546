package e2e

import (
	"context"
	"testing"
	"time"
)

func TestDrainHandsOffOpenTransactions(t *testing.T) {
	c := startCluster(t)
	c.requireCommitAfter(c.store, func() {
		c.runCommand("node", "drain", "1")
		c.requireSuccess(c.Kill(1))
	})
}

func TestSIGTERMHandsOffOpenTransactions(t *testing.T) {
	c := startCluster(t)
	c.requireCommitAfter(c.store, func() { c.requireSuccess(c.Terminate(1)) })

	c.requireSuccess(c.Restart(1))
	c.waitUntilHealthy()
	c.switchLeaders(1)
}

func TestRollingRestartAbortsNoTransaction(t *testing.T) {
	c := startCluster(t)
	l := c.startConflictFreeLoad()
	for _, node := range c.Nodes {
		l.waitForSteps(20)
		c.requireSuccess(c.Terminate(node.ID))
		l.waitForSteps(20)
		c.requireSuccess(c.Restart(node.ID))
		c.waitUntilHealthy()
	}
	c.stopConflictFreeLoad(l)
}

func TestDrainedNodeTakesNoLeadershipUntilUndrained(t *testing.T) {
	c := startCluster(t)
	c.runCommand("node", "drain", "1")
	c.requireSuccess(c.Restart(1))
	c.waitUntilHealthy()

	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if _, err := c.admin.TransferLeader(ctx, 1, 1); err == nil {
		t.Error("switch to a drained node succeeded")
	}
	c.switchLeaders(2)
	c.requireSuccess(c.Kill(2))
	c.commitRows(rows{"alice": "1", "zoe": "1"})
	c.waitUntil("node 3 leads both partitions", func() bool {
		return c.locatePartition(1).LeaderId == 3 && c.locatePartition(2).LeaderId == 3
	})
	if status := c.getNodeStatus(1); !status.Draining {
		t.Errorf("node 1 has status %v after a restart, expected it to be draining", status)
	}

	c.runCommand("node", "undrain", "1")
	c.switchLeaders(1)
}
