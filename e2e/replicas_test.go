package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func TestWipedNodeBecomesVoterWhileLeadersSwitch(t *testing.T) {
	const switchInterval = 200 * time.Millisecond
	// Snapshots are paced to 100 MiB/s, so this one takes longer than switchInterval.
	megabytes := max(*moveMegabytes, 30)
	c := startLoadedCluster(t, localcluster.Options{})
	c.putRandomRows("p1/large/", megabytes)
	c.wipeNodes(3)
	c.waitUntil("node 3 is a learner", func() bool { return !c.locatePartition(1).Partition.HasVoter(3) })

	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	var switchCount atomic.Uint64
	switches := startTask(func() (err error) {
		for ; err == nil; time.Sleep(switchInterval) {
			_, err = c.admin.TransferLeader(ctx, 1, 1+switchCount.Add(1)%2)
		}
		return err
	})
	startTime := time.Now()
	c.requireSuccess(c.Restart(3))
	c.waitForReplicas()
	t.Logf("copied %d MB in %v, during %d switches", megabytes, time.Since(startTime), switchCount.Load())
	stop()
	if err := <-switches; !errors.Is(err, context.Canceled) {
		t.Errorf("a switch failed: %v", err)
	}
	// The final check of the balances reads the new copy.
	c.runCommand("partition", "transfer-leader", "1", "--to", "3")
}

func TestSmallClusterGrowsToThreeReplicas(t *testing.T) {
	for _, founderCount := range []int{1, 2} {
		t.Run(fmt.Sprint(founderCount, " founders"), func(t *testing.T) {
			c := startLoadedCluster(t, localcluster.Options{NodeCount: founderCount})
			for len(c.Nodes) < 3 {
				c.addNode()
			}
			if founderCount == 1 {
				c.waitUntil("node list asks for --join", func() bool {
					return strings.Contains(runJSONCommand[struct{ Nodes []struct{ Detail string } }](c.testCluster, "node", "list").Nodes[0].Detail, "--join")
				})
				arguments := c.Nodes[0].Arguments
				index := slices.Index(arguments, "--initial-nodes")
				arguments[index], arguments[index+1] = "--join", c.Nodes[1].Address+","+c.Nodes[2].Address
				c.requireSuccess(c.Kill(1))
				c.requireSuccess(c.Restart(1))
			}
			c.waitForReplicas()
			c.wipeNodes(1)
			c.requireSuccess(c.Restart(1))
			c.waitForReplicas()
			// Every partition now depends on the wiped founder and on a joined node.
			c.requireSuccess(c.Kill(2))
			c.runCommand("partition", "split", "p3/5")
		})
	}
}
