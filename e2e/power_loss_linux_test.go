package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

var powerLossCount = flag.Int("power-loss.count", 0, "number of power losses of TestPowerLossOfAllNodes, which needs root and loop devices")

func (c *testCluster) runTool(name string, arguments ...string) {
	c.t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		c.t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}

// moveToLoopDevice replaces directory by an ext4 file system with the same files.
func (c *testCluster) moveToLoopDevice(directory string) {
	c.runTool("mkfs.ext4", "-q", "-d", directory, directory+".image", "1400M")
	c.mountLoopDevice(directory)
	c.t.Cleanup(func() { c.runTool("umount", "--lazy", directory) })
}

func (c *testCluster) mountLoopDevice(directory string) {
	c.runTool("mount", "-o", "loop", directory+".image", directory)
}

// shutDownFileSystem makes ext4 drop the data and metadata that it has not written yet.
func (c *testCluster) shutDownFileSystem(directory string) {
	// These are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
	const shutdownRequest, noLogFlush = 0x8004587d, 2
	file, err := os.Open(directory)
	c.requireSuccess(err)
	c.requireSuccess(errors.Join(unix.IoctlSetPointerInt(int(file.Fd()), shutdownRequest, noLogFlush), file.Close()))
}

// writeUntilCancelled returns the rows that were acknowledged. Beside each it overwrites a row
// of fillerBytes, which causes flushes, compactions and checkpoints.
func (c *testCluster) writeUntilCancelled(ctx context.Context, prefix string, fillerBytes int) rows {
	acknowledged, filler := rows{}, []byte(strings.Repeat("f", fillerBytes))
	for index := 0; ctx.Err() == nil; index++ {
		key, txn := fmt.Sprint(prefix, index), c.store.Begin()
		if errors.Join(txn.Put(ctx, []byte(key), []byte(key)), txn.Put(ctx, fmt.Appendf(nil, "z%d/%d", fillerBytes, index%50), filler), txn.Commit(ctx)) == nil {
			acknowledged[key] = key
		}
	}
	return acknowledged
}

func (c *testCluster) cutPowerUnderLoad(round int) rows {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	var workers sync.WaitGroup
	results := make([]rows, 6+round%4)
	for index := range results {
		workers.Go(func() {
			results[index] = c.writeUntilCancelled(ctx, fmt.Sprintf("a%d/%d/", round, index), 2<<(2*index))
		})
	}
	time.Sleep(rand.N(3 * time.Second))
	// Cluster.Kill would look for the process in the failed file system.
	var processes []*os.Process
	for _, node := range c.Nodes {
		process, err := os.FindProcess(node.PID)
		c.requireSuccess(err)
		processes = append(processes, process)
		c.shutDownFileSystem(node.DataDirectory)
	}
	for _, process := range processes {
		_ = process.Kill() // A failed write may have ended it already.
	}
	cancel()
	workers.Wait()
	acknowledged := rows{}
	for _, result := range results {
		maps.Copy(acknowledged, result)
	}
	return acknowledged
}

// requireRowsAfterPowerLoss first mounts the disks again, and starts the nodes.
func (c *testCluster) requireRowsAfterPowerLoss(expected rows) {
	for _, node := range c.Nodes {
		// The kernel may still be closing the files of the killed process.
		c.waitUntil("the disk is unmounted", func() bool { return exec.Command("umount", node.DataDirectory).Run() == nil })
		c.mountLoopDevice(node.DataDirectory)
		// The node may have logged the failure of its disk, which stopAndCheckLogs would report.
		c.requireSuccess(errors.Join(os.Truncate(c.GetLogPath(node.ID), 0), c.Restart(node.ID)))
	}
	c.waitUntilHealthy()
	actual, err := collectRows(c.store.Scan(c.ctx, nil, []byte("m")))
	c.requireSuccess(err)
	// A commit without an acknowledgement may have taken effect.
	maps.DeleteFunc(actual, func(key, _ string) bool { return expected[key] == "" })
	c.requireEqualRows(actual, expected)
}

func TestPowerLossOfAllNodes(t *testing.T) {
	if *powerLossCount == 0 {
		t.Skip("needs -power-loss.count")
	}
	options := localcluster.Options{SplitKeys: []string{"m"}, ServerArguments: []string{"--cache-size=256MiB"}}
	c := startLocalCluster(t.Context(), t, time.Duration(*powerLossCount)*testTimeout, options)
	c.requireSuccess(c.Stop())
	for _, node := range c.Nodes {
		c.moveToLoopDevice(node.DataDirectory)
		c.confirmCopy(node.ID)
		c.requireSuccess(c.Restart(node.ID))
	}
	c.attachToCluster()
	expected := rows{}
	for round := range *powerLossCount {
		maps.Copy(expected, c.cutPowerUnderLoad(round))
		c.requireRowsAfterPowerLoss(expected)
		t.Logf("power loss %d: all %d acknowledged rows exist; node 1 has %v", round+1, len(expected), c.listDataFiles(1, "*/*.synced"))
	}
	if len(expected) == 0 {
		t.Error("no commit was acknowledged, expected a load")
	}
}

func TestPowerLossOfAllNodesOnCopiedDirectories(t *testing.T) {
	if *powerLossCount == 0 {
		t.Skip("needs -power-loss.count")
	}
	options := localcluster.Options{SplitKeys: []string{"m"}, ServerArguments: []string{"--cache-size=256MiB"}}
	c := startLocalCluster(t.Context(), t, 2*testTimeout, options)
	c.attachToCluster()
	expected := rows{"before the copy": "kept"}
	c.commitRows(expected)
	c.requireSuccess(c.Stop())
	for _, node := range c.Nodes {
		originalDirectory := node.DataDirectory + ".original"
		c.requireSuccess(errors.Join(os.Rename(node.DataDirectory, originalDirectory), os.Mkdir(node.DataDirectory, 0o700)))
		c.moveToLoopDevice(node.DataDirectory)
		c.runTool("cp", "--archive", originalDirectory+"/.", node.DataDirectory)
		// A confirmation would sync the file system's journal, and with it some of the copy.
		c.requireSuccess(os.Remove(filepath.Join(node.DataDirectory, "wal", "origin.json")))
		c.requireSuccess(c.Restart(node.ID))
	}
	c.waitUntilHealthy()
	maps.Copy(expected, c.cutPowerUnderLoad(0))
	c.requireRowsAfterPowerLoss(expected)
}

func TestPowerLossOfAllNodesBehindNewSymbolicLinks(t *testing.T) {
	testPowerLossBehindNewLink(t, func(link string) string { return link })
}

// testPowerLossBehindNewLink starts each node on the path that createAlias returns for its new link.
func testPowerLossBehindNewLink(t *testing.T, createAlias func(link string) string) {
	if *powerLossCount == 0 {
		t.Skip("needs -power-loss.count")
	}
	c := startLocalCluster(t.Context(), t, 2*testTimeout, localcluster.Options{ServerArguments: []string{"--cache-size=256MiB"}})
	c.attachToCluster()
	c.requireSuccess(c.Stop())
	for index, node := range c.Nodes {
		// Only the link to the parent of the data directory is on the disk that loses power.
		parent, link := node.DataDirectory+".parent", node.DataDirectory+"/parent"
		c.requireSuccess(errors.Join(os.Mkdir(parent, 0o700), os.Rename(node.DataDirectory, parent+"/data"), os.Mkdir(node.DataDirectory, 0o700)))
		// The harness finds the process through this file.
		c.requireSuccess(os.Symlink(link+"/data/LOCK", node.DataDirectory+"/LOCK"))
		c.moveToLoopDevice(node.DataDirectory)
		c.Nodes[index].Arguments = append(c.Nodes[index].Arguments, "--data-dir="+createAlias(link)+"/data")
		c.requireSuccess(errors.Join(os.Symlink(parent, link), c.Restart(node.ID)))
	}
	c.waitUntilHealthy()
	expected := rows{"after the move": "kept"}
	c.commitRows(expected)
	maps.Copy(expected, c.cutPowerUnderLoad(0))
	c.requireRowsAfterPowerLoss(expected)
}

func TestPowerLossOfAllNodesWithLinkToCopiedFile(t *testing.T) {
	if *powerLossCount == 0 {
		t.Skip("needs -power-loss.count")
	}
	c := startLocalCluster(t.Context(), t, 2*testTimeout, localcluster.Options{ServerArguments: []string{"--cache-size=256MiB"}})
	c.attachToCluster()
	c.requireSuccess(c.Stop())
	for index, node := range c.Nodes {
		// Only the copy of one file is on the disk that loses power.
		directory, copyPath := node.DataDirectory+".moved", node.DataDirectory+"/identity.json"
		c.requireSuccess(errors.Join(os.Rename(node.DataDirectory, directory), os.Mkdir(node.DataDirectory, 0o700), os.Symlink(directory+"/LOCK", node.DataDirectory+"/LOCK")))
		c.moveToLoopDevice(node.DataDirectory)
		c.runTool("mv", directory+"/identity.json", copyPath)
		c.Nodes[index].Arguments = append(c.Nodes[index].Arguments, "--data-dir="+directory)
		c.requireSuccess(errors.Join(os.Symlink(copyPath, directory+"/identity.json"), c.Restart(node.ID)))
	}
	c.waitUntilHealthy()
	c.requireRowsAfterPowerLoss(c.cutPowerUnderLoad(0))
}

func TestPowerLossOfAllNodesBehindNestedSymbolicLinks(t *testing.T) {
	testPowerLossBehindNewLink(t, func(link string) string {
		alias := filepath.Dir(link) + ".alias"
		if err := os.Symlink(link, alias); err != nil {
			t.Fatal(err)
		}
		return alias
	})
}

func TestPowerLossOfAllNodesBehindParentOfSymbolicLink(t *testing.T) {
	testPowerLossBehindNewLink(t, func(link string) string {
		disk := filepath.Dir(link)
		alias, sibling := disk+".alias", disk+".sibling"
		if err := errors.Join(os.Symlink(disk+"/lost+found", sibling), os.Symlink(sibling+"/../"+filepath.Base(link), alias)); err != nil {
			t.Fatal(err)
		}
		return alias
	})
}
