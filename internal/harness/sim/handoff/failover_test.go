package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// laggingRowCount is the number of rows that writeRows writes.
const laggingRowCount = 20

// newShortLogConfig makes a replica that misses a few entries need a snapshot
// of several chunks.
func newShortLogConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.Settings.ReplicaLogBytes, config.Settings.BulkBytes = 1000, 200
	config.Settings.RetainedLogBytes = 0
	return config
}

// writeRows sets laggingRowCount rows of partition 1 in one transaction.
func writeRows(s *sim.Script, value string) {
	var operations []client.Operation
	for index := range laggingRowCount {
		operations = append(operations, client.Put(fmt.Appendf(nil, "b%02d", index), []byte(value)))
	}
	s.RequireSuccess("write rows", s.Store.Apply(s.NewContext(), operations...))
}

// makeReplicaLag makes a live node miss writes of partition 1, until the leader
// has dropped them from its log.
func makeReplicaLag(s *sim.Script, nodeID uint64, value string) {
	loss := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.To == nodeID && p.Class == env.ClassData })
	for range 10 {
		writeRows(s, value)
		s.SleepFor(50 * time.Millisecond)
	}
	s.Network.RemoveFilter(loss)
}

func waitForStep(s *sim.Script, observed sim.Step) {
	s.WaitUntil("a node takes step "+string(observed), func() error {
		if s.StepCounts[observed] == 0 {
			return fmt.Errorf("no node has taken step %s", observed)
		}
		return nil
	})
}

func TestCrashDuringSnapshotLeavesOldOrNewState(t *testing.T) {
	t.Parallel()
	for _, observed := range []sim.Step{sim.StepSnapshotOffer, sim.StepSnapshotChunk, sim.StepBeforeIngestion, sim.StepAfterIngestion, sim.StepLogReset} {
		t.Run(string(observed), func(t *testing.T) {
			sim.RunScript(t, newShortLogConfig(), func(s *sim.Script) {
				writeRows(s, "old")
				s.WaitUntilConverged()
				s.TransferLeader(1, 1)
				follower := s.GetMachine(3)
				follower.Image.Engine.Flush()
				crash := s.CrashAtStep(observed, follower.ID, sim.CrashPowerLoss)
				makeReplicaLag(s, follower.ID, "new")
				s.RequireSuccess("crash", s.WaitForTask("the crash", crash))

				countsByValue := map[string]int{}
				rows, err := sim.ListRows(follower.Image.Engine, s.LocatePartition(1).Partition)
				s.RequireSuccess("list the rows", err)
				for _, row := range rows {
					countsByValue[row[1]]++
				}
				oldCount, newCount := countsByValue["old"], countsByValue["new"]
				s.Require(oldCount+newCount == laggingRowCount && oldCount*newCount == 0,
					"the disk holds %d old and %d new rows, expected %d of one kind", oldCount, newCount, laggingRowCount)
				follower.StartProcess()
				s.TransferLeader(1, follower.ID)
				s.RequireValue(s.Store, []byte("b00"), "new")
			})
		})
	}
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	t.Parallel()
	const stepDownTimeout = 3 * time.Second
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		stalled := s.GetMachine(1)
		stalled.Disk.StallEnd = sim.MaxRunDuration
		s.RequireMaxDuration("a put", stepDownTimeout, func() { s.PutValue(sim.FirstKey, "durable") })
		s.SleepFor(stepDownTimeout)
		leaderCount := stalled.Process.Node.GetLeaderCount()
		s.Require(leaderCount == 0, "the stalled node leads %d partitions, expected 0", leaderCount)
		s.Require(s.LocatePartition(1).LeaderId != stalled.ID, "the client still routes to the stalled node")

		// A write that was acknowledged during the stall is on both other disks.
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashPowerLoss)
		}
		stalled.Disk.StallEnd = 0
		for _, m := range s.Machines {
			m.StartProcess()
		}
		s.RequireValue(s.Store, sim.FirstKey, "durable")
	})
}

func TestClientsCoalesceLookupsAndBackOffDuringOutage(t *testing.T) {
	t.Parallel()
	const (
		callerCount    = 200
		outageDuration = 3 * time.Second
		// Uncoalesced lookups would number at least one per failed request.
		maxLookupCount = callerCount
		// Without backoff, a caller would send a request every 2 ms.
		maxRequestCount = callerCount * int(outageDuration/(20*time.Millisecond))
	)
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		var lookupCount, requestCount int
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, ok := p.Message.(*api.Request); ok && p.To == 3 {
				requestCount++
				if request.GetGetRoutes() != nil {
					lookupCount++
				}
			}
			return false
		})
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		var callers []*sim.Future
		for index := range callerCount {
			callers = append(callers, s.Control.StartTask(func() error {
				return s.Store.Put(s.NewContext(), fmt.Appendf(nil, "b%03d", index), []byte("value"))
			}))
		}
		s.SleepFor(outageDuration)
		s.Require(lookupCount <= maxLookupCount, "the live node received %d lookups, expected at most %d", lookupCount, maxLookupCount)
		s.Require(requestCount <= maxRequestCount, "the live node received %d requests, expected at most %d", requestCount, maxRequestCount)

		s.GetMachine(1).StartProcess()
		s.GetMachine(2).StartProcess()
		s.RequireMaxDuration("the recovery", 2*time.Second, func() {
			for _, caller := range callers {
				s.RequireSuccess("put", s.WaitForTask("a caller", caller))
			}
		})
	})
}

func TestSplitDuringSnapshotKeepsRowsOfChild(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newShortLogConfig(), func(s *sim.Script) {
		childKey := []byte("d")
		s.PutValue(childKey, "kept")
		s.SleepFor(time.Second)

		// Node 3 accepts a snapshot of the parent, then applies the split from delayed
		// appends, and only then receives the chunks.
		isDelaying := true
		appends := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			return isDelaying && p.Link == sim.Link{From: 1, To: 3, Class: env.ClassData}
		})
		chunks := s.Network.AddFilter(true, func(p *sim.Packet) bool { return sim.ClassifyMessage(p.Message) == sim.StepSnapshotChunk })
		_, err := s.Admin.SplitPartition(s.NewContext(), childKey)
		s.RequireSuccess("split", err)
		s.PutValue(sim.FirstKey, "carries the commit index")
		isDelaying = false
		makeReplicaLag(s, 3, "new")
		waitForStep(s, sim.StepSnapshotChunk)
		s.Network.RemoveFilter(appends)
		s.SleepFor(50 * time.Millisecond)
		splitCount := s.GetMachine(3).Process.Node.GetMetrics().Snapshot()["splits"]
		s.Require(splitCount == 1, "node 3 has applied %d splits, expected 1", splitCount)
		s.Network.RemoveFilter(chunks)

		s.WaitUntilHealthy()
		s.TransferLeader(3, 3)
		s.RequireValue(s.Store, childKey, "kept")
	})
}

func TestLockWaiterFollowsSilentFailover(t *testing.T) {
	t.Parallel()
	for _, waitDuration := range []time.Duration{400 * time.Millisecond, 1600 * time.Millisecond, 4 * time.Second, 4500 * time.Millisecond} {
		sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
			holder := s.Store.Begin()
			s.RequireSuccess("put", holder.Put(s.NewContext(), sim.FirstKey, []byte("holder")))
			s.RequireSuccess("flush", holder.Flush(s.NewContext()))
			waiter := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), sim.FirstKey, []byte("waiter")) })
			s.SleepFor(waitDuration)
			cut := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.From == 1 || p.To == 1 })
			s.RequireMaxDuration("the failover", time.Second, func() { s.RequireSuccess("put", s.WaitForTask("the waiter", waiter)) })
			s.Network.RemoveFilter(cut)
			holder.Rollback()
		})
	}
}
