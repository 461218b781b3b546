package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/partition"
)

// scriptSeedCount is how often a script runs, each time with other latencies.
const scriptSeedCount = 5

// Partition 1 holds firstKey, and partition 2 holds secondKey.
var firstKey, secondKey = []byte("a"), []byte("x")

// script is a cluster with a client, in which node 1 leads partition 1 and node
// 2 leads partition 2. Its methods block, and end the run on an error.
type script struct {
	*cluster
	store *client.Client
	admin *admin.Admin
}

func newScriptConfig() clusterConfig {
	return clusterConfig{
		nodeCount: 3, loopCount: 1, splitKeys: []string{"m"}, settings: partition.DefaultSettings(),
		networkLatency: time.Millisecond, diskLatency: time.Millisecond,
	}
}

// runScript runs body, and then requires the cluster to converge.
func runScript(t *testing.T, config clusterConfig, body func(s *script)) {
	t.Helper()
	runScriptSeeds(t, config, scriptSeedCount, body)
}

// runScriptSeeds is runScript with at most maxSeedCount seeds.
func runScriptSeeds(t *testing.T, config clusterConfig, maxSeedCount uint64, body func(s *script)) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+min(*seedCount, maxSeedCount); seed++ {
		actual := runScenario(seed, getTraceWriter(), func(c *cluster) {
			c.startNodes(config)
			s := &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}
			s.transferLeader(1, 1)
			s.transferLeader(2, min(2, uint64(config.nodeCount)))
			// The reads update the client's routes.
			s.requireValue(s.store, firstKey, "")
			s.requireValue(s.store, secondKey, "")
			body(s)
			for _, m := range c.machines {
				m.startProcess()
			}
			c.waitUntilConverged()
		})
		if actual.failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.failure)
		}
	}
}

func (s *script) newContext() context.Context { return s.control.newTimeoutContext(livenessTimeout) }

// transferLeader repeats the request while the leader refuses it.
func (s *script) transferLeader(partitionID, nodeID uint64) {
	s.waitUntil(fmt.Sprintf("node %d leads partition %d", nodeID, partitionID), func() error {
		_, err := s.admin.TransferLeader(s.newContext(), partitionID, nodeID)
		return err
	})
}

func (s *script) locatePartition(partitionID uint64) *api.Route {
	route, err := s.admin.LocatePartition(s.newContext(), partitionID)
	s.requireSuccess("locate a partition", err)
	return route
}

func (s *script) putValue(key []byte, value string) {
	s.requireSuccess("put "+string(key), s.store.Put(s.newContext(), key, []byte(value)))
}

type keyReader interface {
	Get(ctx context.Context, key []byte) (value []byte, found bool, err error)
}

// requireValue reads key. An expected value of "" stands for an absent key.
func (s *script) requireValue(reader keyReader, key []byte, expected string) {
	actual, _, err := reader.Get(s.newContext(), key)
	s.requireSuccess("get "+string(key), err)
	s.require(string(actual) == expected, "key %q has value %q, expected %q", key, actual, expected)
}

func (s *script) requireStatus(id client.TransactionID, expected client.Status) {
	actual, err := s.store.GetStatus(s.newContext(), id)
	s.requireSuccess("get a status", err)
	s.require(actual == expected, "transaction %s has status %s, expected %s", id, actual, expected)
}

func (s *script) requireMaxDuration(action string, limit time.Duration, run func()) {
	start := s.now
	run()
	s.require(s.now-start <= limit, "%s took %v, expected at most %v", action, s.now-start, limit)
}

// waitForMetric waits until a running node has counted the named event.
func (s *script) waitForMetric(name string) {
	s.waitUntil("a node counts "+name, func() error {
		for _, m := range s.machines {
			if m.process != nil && m.process.node.GetMetrics().Snapshot()[name] > 0 {
				return nil
			}
		}
		return fmt.Errorf("%s is 0", name)
	})
}

// crashAtStep crashes a node inside the next turn that takes the step and whose
// route includes the node. The result is done after the crash.
func (s *script) crashAtStep(observed step, nodeID uint64, kind crashKind) *future {
	crash := &future{}
	s.addTrigger(observed, func(route link) bool {
		if crash.isDone = route.involvesEndpoint(nodeID); crash.isDone {
			s.getMachine(nodeID).crashProcess(kind)
		}
		return crash.isDone
	})
	return crash
}
