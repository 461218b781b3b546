package e2e

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

const restoredPartitionCount = 128

// startSplittingRestore returns a restore that has completed its first split.
func startSplittingRestore(t *testing.T) (target *testCluster, restore *exec.Cmd) {
	target = startCluster(t)
	options := localcluster.Options{NodeCount: 1}
	for index := range restoredPartitionCount - 1 {
		options.SplitKeys = append(options.SplitKeys, fmt.Sprintf("key%03d", index))
	}
	source := startLocalCluster(t.Context(), t, testTimeout, options)
	source.attachToCluster()
	restore = target.newCommand("backup", "restore", source.createBackup(), "--parallelism", "1")
	target.requireSuccess(restore.Start())
	target.waitUntil("a partition splits", func() bool { return target.countPartitions() > len(partitionIDs) })
	return target, restore
}

func (c *testCluster) countPartitions() int {
	c.t.Helper()
	routes, err := c.admin.ListPartitions(c.ctx)
	c.requireSuccess(err)
	return len(routes)
}

func TestAbandonedRestoreStopsSplitting(t *testing.T) {
	target, restore := startSplittingRestore(t)
	target.requireSuccess(restore.Process.Signal(syscall.SIGSTOP))
	target.runCommand("backup", "abandon")
	expected := target.countPartitions()
	target.requireSuccess(restore.Process.Signal(syscall.SIGCONT))
	if restore.Wait() == nil {
		t.Error("the abandoned restore succeeded")
	}
	if actual := target.countPartitions(); actual != expected {
		t.Errorf("the cluster has %d partitions, expected the %d that it had after the abandon", actual, expected)
	}
}

func TestRestoreWaitsForMetadataPartition(t *testing.T) {
	// This exceeds the timeout of other commands' requests to the metadata partition.
	const outageDuration = 12 * time.Second
	target, directory := startRestoreTarget(t)
	target.requireSuccess(target.Kill(2))
	target.requireSuccess(target.Kill(3))
	restore := target.newCommand("backup", "restore", directory)
	target.requireSuccess(restore.Start())
	time.Sleep(outageDuration)
	target.restartNodes(2, 3)
	target.requireSuccess(restore.Wait())
	target.requireRows(rows{"alice": "100", "zoe": "200"})
}
