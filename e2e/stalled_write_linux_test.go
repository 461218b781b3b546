package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// moveToStallableDevice puts the image of directory's file system on a second one, and returns
// the mount point of that. While it is frozen, io_submit returns but the write does not complete.
func (c *testCluster) moveToStallableDevice(directory string) (outerDirectory string) {
	outerDirectory = directory + ".outer"
	c.requireSuccess(errors.Join(os.Mkdir(outerDirectory, 0o700), os.Symlink(outerDirectory+"/image", directory+".image")))
	c.moveToLoopDevice(outerDirectory)
	c.requireSuccess(os.WriteFile(outerDirectory+"/image", nil, 0o600))
	c.moveToLoopDevice(directory)
	return outerDirectory
}

func (c *testCluster) freezeFileSystem(directory string) (thaw func()) {
	c.runTool("fsfreeze", "--freeze", directory)
	thaw = func() { _ = exec.Command("fsfreeze", "--unfreeze", directory).Run() } // It fails only at a second call.
	c.t.Cleanup(thaw)
	return thaw
}

func TestPowerLossAfterStalledWrites(t *testing.T) {
	if *powerLossCount == 0 {
		t.Skip("needs -power-loss.count")
	}
	for _, loopCount := range []int{1, 3} {
		t.Run(fmt.Sprint(loopCount, " loops"), func(t *testing.T) {
			options := localcluster.Options{SplitKeys: []string{"m"}, ServerArguments: []string{"--cache-size=256MiB", fmt.Sprint("--loops=", loopCount)}}
			c := startLocalCluster(t.Context(), t, 2*testTimeout, options)
			c.requireSuccess(c.Stop())
			var outerDirectories []string
			for _, node := range c.Nodes {
				outerDirectories = append(outerDirectories, c.moveToStallableDevice(node.DataDirectory))
				c.confirmCopy(node.ID)
				c.requireSuccess(c.Restart(node.ID))
			}
			c.attachToCluster()
			c.waitUntilHealthy()
			c.switchLeaders(1)

			thawLeader := c.freezeFileSystem(outerDirectories[0])
			store, expected := c.connect(true), rows{}
			c.waitUntil("the stalled node has no leaders", func() bool {
				key := fmt.Sprint("beside one stall ", len(expected))
				c.requireSuccess(store.Apply(c.ctx, client.Put([]byte(key), []byte(key))))
				expected[key] = key
				return c.locatePartition(1).LeaderId != 1 && c.locatePartition(2).LeaderId != 1
			})
			// The loops share their threads with the log's writer.
			require.NotEmpty(t, c.getNodeStatus(1).Replicas)

			thawFollower := c.freezeFileSystem(outerDirectories[4-c.locatePartition(1).LeaderId])
			ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
			defer cancel()
			require.Empty(t, c.writeUntilCancelled(ctx, "beside two stalls ", 1))
			thawLeader()
			thawFollower()
			c.waitUntilHealthy()
			maps.Copy(expected, c.cutPowerUnderLoad(0))
			c.requireRowsAfterPowerLoss(expected)
		})
	}
}
