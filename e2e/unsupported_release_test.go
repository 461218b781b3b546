package e2e

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

func TestProgramsOfUnsupportedReleasesAreRefused(t *testing.T) {
	t.Parallel()
	for version := uint32(format.MinStoredVersion); version < format.MinVersion; version++ {
		t.Run(fmt.Sprint("format version ", version), func(t *testing.T) {
			c := startClusterOfRelease(t, testbinary.GetRelease(t, version))
			c.runReleasedCommand("put", "alice", "1")
			c.requireCommandFailure("upgrade the cluster first", "get", "alice")
			replaceBuild := func(nodeID uint64, build *testbinary.Build) error {
				c.requireSuccess(c.Kill(nodeID))
				c.Nodes[nodeID-1].Arguments[0] = build.GetPath(t)
				return c.Restart(nodeID)
			}
			c.requireSuccess(replaceBuild(1, testbinary.Current))
			c.waitForLogText(1, "cannot be upgraded node by node")
			require.ErrorContains(t, replaceBuild(1, c.release), "format version is 3, but this build supports 1")
			c.runReleasedCommand("put", "zoe", "2")

			for _, nodeID := range founderIDs {
				c.requireSuccess(replaceBuild(nodeID, testbinary.Current))
			}
			c.attachToCluster()
			c.waitForFormatVersion(format.LatestVersion)
			output, err := exec.CommandContext(c.ctx, c.release.GetPath(t), "put", "alice", "3", "--cluster", c.Directory).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "upgrade the client")
			c.requireRows(rows{"alice": "1", "zoe": "2"})
		})
	}
}
