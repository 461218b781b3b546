package membership

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

const sessionsPerNode = 10

// openSessions gives each of count clients an open transaction with one lock, whose lease it renews.
func openSessions(r *sim.ScaleRun, count int) (commitAll func()) {
	var tasks []*sim.Future
	var commits []func()
	waitForTasks := func(name string) {
		for _, task := range tasks {
			r.RequireSuccess(name, r.WaitForTask(name, task))
		}
		tasks = nil
	}
	for index := range count {
		h, key := r.AddHost(), fmt.Appendf(sim.FormatSplitKey(index*(r.PartitionCount-1)/count), "/%d", index)
		h.MaxRouteCount = 1
		tasks = append(tasks, h.StartTask(func() error {
			r.RequireSuccess("sleep", h.Sleep(h.Ctx, r.DrawDuration(0, time.Second)))
			txn := h.ConnectClient(client.Config{Endpoints: []string{r.Machines[index%len(r.Machines)].Config.Node.Address}}).Begin()
			commits = append(commits, func() { tasks = append(tasks, h.StartTask(func() error { return txn.Commit(h.Ctx) })) })
			if _, _, err := txn.GetForUpdate(h.Ctx, key); err != nil {
				return err
			}
			return txn.Put(h.Ctx, key, key)
		}))
	}
	waitForTasks("open a transaction")
	return func() {
		for _, commit := range commits {
			commit()
		}
		waitForTasks("commit an open transaction")
	}
}

// measureClusterWithClients returns the cost of five replicas, a feed of all keys with a reader, and idle sessions.
func measureClusterWithClients(t *testing.T, seed uint64, nodeCount int) (steady cost) {
	outcome := sim.RunScenario(seed, nil, func(c *sim.Cluster) {
		c.MaxEventCount, c.Network.Latency = math.MaxUint64, 500*time.Microsecond
		r := &sim.ScaleRun{
			Cluster: c, T: t, PartitionCount: nodeCount * *sim.ScalePartitionsPerNode, Policy: &api.ClusterPolicy{Generation: 1, ReplicaCount: api.MaxVoterCount},
		}
		c.Network.AddFilter(false, func(p *sim.Packet) (isBlocked bool) { return countPacket(r, p) })
		measurePhase(r, "founding", func() {
			r.StartFounders(nodeCount)
			r.WaitForLeaders()
		})
		readerHost, sessionCount := c.AddHost(), nodeCount*sessionsPerNode
		measurePhase(r, "creation of a feed", func() {
			_, err := c.Control.ConnectClient(c.GetClientConfig()).CreateFeed(c.Control.Ctx, client.FeedConfig{Name: "all"})
			c.RequireSuccess("create the feed", err)
		})
		var commitAll func()
		measurePhase(r, "start of the sessions", func() { commitAll = openSessions(r, sessionCount) })
		var resolvedTimestamp int64
		transactionCount := 0
		readerHost.Go(func() {
			for event, err := range readerHost.ConnectClient(c.GetClientConfig()).ReadFeed(readerHost.Ctx, "all", client.FeedOptions{}) {
				c.RequireSuccess("read the feed", err)
				if event.Kind == client.FeedResolved {
					resolvedTimestamp = event.Timestamp
				} else {
					transactionCount++
				}
			}
		})
		waitForFeed := func() {
			timestamp := c.GetWallTimeAt(0)
			c.WaitUntil("the feed is resolved", func() error {
				if resolvedTimestamp < timestamp {
					return fmt.Errorf("the feed is at %d, expected %d", resolvedTimestamp, timestamp)
				}
				return nil
			})
		}
		measurePhase(r, "start of the reader", func() {
			waitForFeed()
			c.SleepFor(2 * time.Second)
		})
		steady = measurePhase(r, "feed and sessions", func() { c.SleepFor(api.LeaseTimeout + time.Second) })
		commitAll()
		waitForFeed()
		c.Require(transactionCount == sessionCount, "the feed has %d transactions, expected %d", transactionCount, sessionCount)
	})
	if outcome.Failure != nil {
		t.Fatalf("%d nodes: %v", nodeCount, outcome.Failure)
	}
	return steady
}

// measureGrowthWithClients returns the costs of a small and a large cluster.
func measureGrowthWithClients(t *testing.T, seed uint64) (small, large cost) {
	// With five replicas, a node has twice the peers.
	const baselineNodeCount = 2 * sim.BaselineNodeCount
	return measureClusterWithClients(t, seed, baselineNodeCount), measureClusterWithClients(t, seed, max(*sim.ScaleNodeCount, 2*baselineNodeCount))
}

func TestCostOfFeedAndSessionsIsFlat(t *testing.T) {
	t.Parallel()
	// A leader whose tick always falls between a poll's append and its answers adds a heartbeat and an append to each.
	const maxBusiestGrowth = 2
	small, large := measureGrowthWithClients(t, *sim.FirstSeed)
	checkCostIsFlat(t, small, large, maxBusiestGrowth)
}

// Expected to fail: maxGrowth must also bound the messages of the busiest node, with every seed.
func TestKnownIssueFeedCostOfBusiestNodeGrows(t *testing.T) {
	t.Parallel()
	sim.SearchSeedsForKnownIssue(t, 30, func(seed uint64) (isShown bool, actual any) {
		small, large := measureGrowthWithClients(t, seed)
		growth := large.maxNodeMessages / small.maxNodeMessages
		return growth > maxGrowth, growth
	})
}
