package e2e

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestExportPlanDeleteSucceedsOnlyOnceSnapshotIsClosed(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	part := strings.Fields(c.runCommand("export-plan", "create"))[0]
	c.switchLeaders(3)
	c.requireSuccess(c.Kill(2))
	c.requireSuccess(c.Kill(3))
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, testbinary.GetPath(t), "export-plan", "delete", part, "--cluster", c.Directory).CombinedOutput()
	require.Error(t, err, "the command succeeded without a majority: %s", output)

	c.restartNodes(2, 3)
	c.runCommand("export-plan", "delete", part)
	c.requireCommandFailure("expired", "export", "-", "--part", part)
}
