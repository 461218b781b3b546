package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// Once this is fixed, the two released nodes continue the archive.
func TestKnownIssueArchiveWaitsForOnlyUpgradedNode(t *testing.T) {
	c, _ := startClusterWithReleasedArchive(t)
	c.requireSuccess(c.Terminate(1))
	c.Nodes[0].Arguments[0] = testbinary.GetPath(t)
	c.restartNodes(1)
	c.waitUntilHealthy()
	// A file in place of the directory fails every task of the node, as a missing mount does.
	scratchPath := filepath.Join(c.getDataDirectory(1), "scratch")
	c.waitUntil("the scratch directory is replaced", func() bool {
		return os.RemoveAll(scratchPath) == nil && os.WriteFile(scratchPath, nil, 0o600) == nil
	})
	moveCoordinator := func(nodeID uint64) {
		c.waitUntil("the coordinator has moved", func() bool {
			_, err := c.admin.TransferLeader(c.ctx, api.MetadataPartitionID, nodeID)
			return err == nil
		})
	}
	// Node 1 may have passed the check already. It notices the end of its leadership within one round.
	moveCoordinator(2)
	c.waitUntilArchived(time.Now().Add(2 * time.Second))
	moveCoordinator(1)
	c.waitUntil("a released node fails the history check", func() bool {
		status, err := c.admin.GetBackupStatus(c.ctx)
		return err == nil && strings.Contains(status.GetError(), "task has no known kind")
	})
	stallTime := time.Now()
	time.Sleep(4 * time.Second)
	status, err := c.admin.GetBackupStatus(c.ctx)
	c.requireSuccess(err)
	require.Less(t, status.GetRestorable().Timestamp, stallTime.UnixNano(), "restorable timestamp")
}
