package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

// laggingRowCount is the number of rows that writeRows writes.
const laggingRowCount = 20

// newShortLogConfig makes a replica that misses a few entries need a snapshot
// of several chunks.
func newShortLogConfig() clusterConfig {
	config := newScriptConfig()
	config.settings.ReplicaLogBytes, config.settings.BulkBytes = 1000, 200
	config.settings.RetainedLogBytes = 0
	return config
}

// writeRows sets laggingRowCount rows of partition 1 in one transaction.
func (s *script) writeRows(value string) {
	var operations []client.Operation
	for index := range laggingRowCount {
		operations = append(operations, client.Put(fmt.Appendf(nil, "b%02d", index), []byte(value)))
	}
	s.requireSuccess("write rows", s.store.Apply(s.newContext(), operations...))
}

// makeReplicaLag makes a live node miss writes of partition 1, until the leader
// has dropped them from its log.
func (s *script) makeReplicaLag(nodeID uint64, value string) {
	loss := s.network.addFilter(false, func(p *packet) bool { return p.to == nodeID && p.class == env.ClassData })
	for range 10 {
		s.writeRows(value)
		s.sleepFor(50 * time.Millisecond)
	}
	s.network.removeFilter(loss)
}

func (s *script) waitForStep(observed step) {
	s.waitUntil("a node takes step "+string(observed), func() error {
		if s.stepCounts[observed] == 0 {
			return fmt.Errorf("no node has taken step %s", observed)
		}
		return nil
	})
}

func TestCrashDuringSnapshotLeavesOldOrNewState(t *testing.T) {
	for _, observed := range []step{stepSnapshotOffer, stepSnapshotChunk, stepBeforeIngestion, stepAfterIngestion, stepLogReset} {
		t.Run(string(observed), func(t *testing.T) {
			runScript(t, newShortLogConfig(), func(s *script) {
				s.writeRows("old")
				s.waitUntilConverged()
				s.transferLeader(1, 1)
				follower := s.getMachine(3)
				follower.image.engine.Flush()
				crash := s.crashAtStep(observed, follower.id, crashPowerLoss)
				s.makeReplicaLag(follower.id, "new")
				s.requireSuccess("crash", s.waitForTask("the crash", crash))

				countsByValue := map[string]int{}
				rows, err := listRows(follower.image.engine, s.locatePartition(1).Partition)
				s.requireSuccess("list the rows", err)
				for _, row := range rows {
					countsByValue[row[1]]++
				}
				oldCount, newCount := countsByValue["old"], countsByValue["new"]
				s.require(oldCount+newCount == laggingRowCount && oldCount*newCount == 0,
					"the disk holds %d old and %d new rows, expected %d of one kind", oldCount, newCount, laggingRowCount)
				follower.startProcess()
				s.transferLeader(1, follower.id)
				s.requireValue(s.store, []byte("b00"), "new")
			})
		})
	}
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	const stepDownTimeout = 3 * time.Second
	runScript(t, newScriptConfig(), func(s *script) {
		stalled := s.getMachine(1)
		stalled.disk.stallEnd = maxRunDuration
		s.requireMaxDuration("a put", stepDownTimeout, func() { s.putValue(firstKey, "durable") })
		s.sleepFor(stepDownTimeout)
		leaderCount := stalled.process.node.GetLeaderCount()
		s.require(leaderCount == 0, "the stalled node leads %d partitions, expected 0", leaderCount)
		s.require(s.locatePartition(1).LeaderId != stalled.id, "the client still routes to the stalled node")

		// A write that was acknowledged during the stall is on both other disks.
		for _, m := range s.machines {
			m.crashProcess(crashPowerLoss)
		}
		stalled.disk.stallEnd = 0
		for _, m := range s.machines {
			m.startProcess()
		}
		s.requireValue(s.store, firstKey, "durable")
	})
}

func TestClientsCoalesceLookupsAndBackOffDuringOutage(t *testing.T) {
	const (
		callerCount    = 200
		outageDuration = 3 * time.Second
		// Uncoalesced lookups would number at least one per failed request.
		maxLookupCount = callerCount
		// Without backoff, a caller would send a request every 2 ms.
		maxRequestCount = callerCount * int(outageDuration/(20*time.Millisecond))
	)
	runScript(t, newScriptConfig(), func(s *script) {
		var lookupCount, requestCount int
		s.network.addFilter(false, func(p *packet) bool {
			if request, ok := p.message.(*api.Request); ok && p.to == 3 {
				requestCount++
				if request.GetGetRoutes() != nil {
					lookupCount++
				}
			}
			return false
		})
		s.getMachine(1).crashProcess(crashKill)
		s.getMachine(2).crashProcess(crashKill)
		var callers []*future
		for index := range callerCount {
			callers = append(callers, s.control.startTask(func() error {
				return s.store.Put(s.newContext(), fmt.Appendf(nil, "b%03d", index), []byte("value"))
			}))
		}
		s.sleepFor(outageDuration)
		s.require(lookupCount <= maxLookupCount, "the live node received %d lookups, expected at most %d", lookupCount, maxLookupCount)
		s.require(requestCount <= maxRequestCount, "the live node received %d requests, expected at most %d", requestCount, maxRequestCount)

		s.getMachine(1).startProcess()
		s.getMachine(2).startProcess()
		s.requireMaxDuration("the recovery", 2*time.Second, func() {
			for _, caller := range callers {
				s.requireSuccess("put", s.waitForTask("a caller", caller))
			}
		})
	})
}

func TestSplitDuringSnapshotKeepsRowsOfChild(t *testing.T) {
	runScript(t, newShortLogConfig(), func(s *script) {
		childKey := []byte("d")
		s.putValue(childKey, "kept")
		s.sleepFor(time.Second)

		// Node 3 accepts a snapshot of the parent, then applies the split from delayed
		// appends, and only then receives the chunks.
		isDelaying := true
		appends := s.network.addFilter(true, func(p *packet) bool { return isDelaying && p.link == link{1, 3, env.ClassData} })
		chunks := s.network.addFilter(true, func(p *packet) bool { return classifyMessage(p.message) == stepSnapshotChunk })
		_, err := s.admin.SplitPartition(s.newContext(), childKey)
		s.requireSuccess("split", err)
		s.putValue(firstKey, "carries the commit index")
		isDelaying = false
		s.makeReplicaLag(3, "new")
		s.waitForStep(stepSnapshotChunk)
		s.network.removeFilter(appends)
		s.sleepFor(50 * time.Millisecond)
		splitCount := s.getMachine(3).process.node.GetMetrics().Snapshot()["splits"]
		s.require(splitCount == 1, "node 3 has applied %d splits, expected 1", splitCount)
		s.network.removeFilter(chunks)

		s.waitUntilHealthy()
		s.transferLeader(3, 3)
		s.requireValue(s.store, childKey, "kept")
	})
}

func TestLockWaiterFollowsSilentFailover(t *testing.T) {
	for _, waitDuration := range []time.Duration{400 * time.Millisecond, 1600 * time.Millisecond, 4 * time.Second, 4500 * time.Millisecond} {
		runScript(t, newScriptConfig(), func(s *script) {
			holder := s.store.Begin()
			s.requireSuccess("put", holder.Put(s.newContext(), firstKey, []byte("holder")))
			s.requireSuccess("flush", holder.Flush(s.newContext()))
			waiter := s.control.startTask(func() error { return s.store.Put(s.newContext(), firstKey, []byte("waiter")) })
			s.sleepFor(waitDuration)
			cut := s.network.addFilter(true, func(p *packet) bool { return p.from == 1 || p.to == 1 })
			s.requireMaxDuration("the failover", time.Second, func() { s.requireSuccess("put", s.waitForTask("the waiter", waiter)) })
			s.network.removeFilter(cut)
			holder.Rollback()
		})
	}
}
