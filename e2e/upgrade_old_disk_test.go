package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// The release logs no recovery counts. The partition's log does not grow between the copy of
// node 2 and the failure of node 1, so only the count shows that the copy is old.
func TestOldDiskOfReleaseIsMarkedAndDowngradedDiskIsNot(t *testing.T) {
	for name, hasDowngrade := range map[string]bool{"copy before the upgrade": false, "copy after a downgrade": true} {
		t.Run(name, func(t *testing.T) {
			c := startClusterOfRelease(t, testbinary.GetFormat2Release(t))
			c.attachToCluster()
			c.commitRows(rows{"zoe": "100"})
			startBuild := func(nodeID uint64, build *testbinary.Build) {
				c.Nodes[nodeID-1].Arguments[0] = build.GetPath(t)
				c.requireSuccess(c.Restart(nodeID))
				c.waitUntilHealthy()
			}
			replaceBuild := func(nodeID uint64, build *testbinary.Build) {
				c.requireSuccess(c.Terminate(nodeID))
				startBuild(nodeID, build)
			}
			if hasDowngrade {
				replaceBuild(2, testbinary.Current)
			}
			// Node 2 flushes its counts meanwhile.
			replaceBuild(1, testbinary.Current)
			if hasDowngrade {
				replaceBuild(2, c.release)
			}
			replaceBuild(3, testbinary.Current)
			c.switchLeaders(3)
			// Node 2 receives the entries of the switch.
			time.Sleep(time.Second)
			copied := filepath.Join(t.TempDir(), "copy")
			c.requireSuccess(errors.Join(c.Terminate(2), os.CopyFS(copied, os.DirFS(c.getDataDirectory(2)))))
			startBuild(2, testbinary.Current)
			output, err := os.ReadFile(c.GetLogPath(2))
			if c.requireSuccess(err); strings.Contains(string(output), "older than a peer has seen it") {
				t.Fatalf("node 2 has marked a replica of its current disk, expected no mark:\n%s", output)
			}

			c.requireSuccess(c.Kill(1))
			c.commitRows(rows{"zoe": "70"})
			c.requireSuccess(errors.Join(c.Kill(2), c.Kill(3), os.RemoveAll(c.getDataDirectory(2)), os.RemoveAll(c.getDataDirectory(3))))
			c.requireSuccess(errors.Join(os.Rename(copied, c.getDataDirectory(2)), c.Restart(1), c.Restart(2), c.Restart(3)))
			c.requireLossReported()
		})
	}
}
