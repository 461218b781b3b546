package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// hasPromotedNode3 reports whether node 1 knows node 3 as a voter of both user partitions.
func hasPromotedNode3(s *sim.Script) bool {
	survivor := s.GetMachine(1).Process.Node
	return survivor.GetRoute(1).GetPartition().HasVoter(3) && survivor.GetRoute(2).GetPartition().HasVoter(3)
}

func waitForPromotions(s *sim.Script) {
	for !hasPromotedNode3(s) {
		s.SleepFor(time.Millisecond)
	}
}

// crashDuringCatchUp returns the time of the first commit after node 2's crash, the number of entries
// that node 3 has then logged without applying them, and the time until it has applied them.
func crashDuringCatchUp(s *sim.Script) (stall time.Duration, unappliedCount uint64, applyDuration time.Duration) {
	const entryCount, rowCount = 1500, 20
	s.TransferLeader(1, 1)
	s.StopReplica()
	s.WaitForVoterCount(1, 2)
	for entry := range entryCount {
		var puts []client.Operation
		for row := range rowCount {
			puts = append(puts, client.Put(fmt.Appendf(nil, "a%d/%d", entry, row), nil))
		}
		s.RequireSuccess("put", s.Store.Apply(s.NewContext(), puts...))
	}
	s.GetMachine(3).CPUSlowdown = 50
	s.GetMachine(3).StartProcess()
	waitForPromotions(s)
	startTime := s.Now
	s.GetMachine(2).CrashProcess(sim.CrashKill)
	s.PutValue(sim.FirstKey, "after the crash")
	stall, status := s.Now-startTime, s.GetReplicaStatus(1, 3)
	for s.GetReplicaStatus(1, 3).AppliedIndex < status.Log.CommitIndex {
		s.PutValue(sim.FirstKey, "during the apply")
	}
	return stall, status.Log.CommitIndex - status.AppliedIndex, s.Now - startTime
}

func TestCommitsResumeBeforeReturnedVoterHasAppliedItsBacklog(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		stall, _, applyDuration := crashDuringCatchUp(s)
		s.Require(stall <= applyDuration/2, "commits stalled for %v, expected at most half of the %v that node 3 took to apply its backlog", stall, applyDuration)
		s.GetMachine(2).StartProcess()
		s.WaitUntilHealthy()
	})
}

// crashAfterPromotion returns the longest latency after a crash early in another node's catch-up, at 60% of the capacity.
func (s *overloadScript) crashAfterPromotion() time.Duration {
	const absence, loadDuration = 30 * time.Second, 12 * time.Second
	rate := 0.6 * s.measureCapacity()
	s.GetMachine(3).CrashProcess(sim.CrashKill)
	s.offerLoad(rate, absence, paymentTimeout)
	s.GetMachine(3).StartProcess()
	s.Control.Go(func() { s.offerLoad(rate, loadDuration, paymentTimeout) })
	waitForPromotions(s.Script)
	startTime := s.Now
	s.GetMachine(2).CrashProcess(sim.CrashKill)
	s.SleepFor(loadDuration)
	return s.measureMaxLatency(startTime)
}

// Commits stall for over 2 s, and one node then leads both partitions for another second.
func TestBacklogOfCrashDuringCatchUpKeepsItsOrder(t *testing.T) {
	t.Parallel()
	const maxLatency = 7 * time.Second
	for seed := range uint64(3) {
		runOverloadSeed(t, *sim.FirstSeed+seed, sim.NewScriptConfig(), paymentKind{isOneShot: true, isCrossPartition: true}, 1, func(s *overloadScript) {
			t.Logf("the slowest payment took %v", s.crashAfterPromotion())
			s.requireCommits(0, maxLatency)
		})
	}
}

// Expected to fail: at 60% of the capacity, a crash early in another node's catch-up must not delay payments by over 5 s.
func TestKnownIssueCrashDuringCatchUpDelaysPayments(t *testing.T) {
	t.Parallel()
	const maxLatency = 5 * time.Second
	sim.SearchSeedsForKnownIssue(t, 20, func(seed uint64) (isShown bool, actual any) {
		var latency time.Duration
		runOverloadSeed(t, seed, sim.NewScriptConfig(), paymentKind{isOneShot: true, isCrossPartition: true}, 1, func(s *overloadScript) {
			latency = s.crashAfterPromotion()
		})
		return latency > maxLatency, latency
	})
}

func TestApplyBacklogIsBounded(t *testing.T) {
	t.Parallel()
	// An entry counts for over 300 bytes, and the backlog may exceed its limit by an append.
	const maxUnappliedCount = 400
	config := sim.NewScriptConfig()
	config.Settings.ReplicaLogBytes, config.Settings.PeerWindowBytes = 300*maxUnappliedCount/2, 32<<10
	sim.RunScript(t, config, func(s *sim.Script) {
		_, count, _ := crashDuringCatchUp(s)
		s.Require(count <= maxUnappliedCount, "node 3 has %d unapplied entries, expected at most %d", count, maxUnappliedCount)
	})
}

// A checkpoint logs the backlog again, and its interval follows the size of the disk.
func TestApplyBacklogFitsInCheckpointInterval(t *testing.T) {
	t.Parallel()
	const maxUnappliedCount = 400
	config := sim.NewScriptConfig()
	config.Settings.CheckpointBytes, config.Settings.PeerWindowBytes = 300*maxUnappliedCount/2, 32<<10
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		_, count, _ := crashDuringCatchUp(s)
		s.Require(count <= maxUnappliedCount, "node 3 has %d unapplied entries, expected at most %d", count, maxUnappliedCount)
	})
}

// Node 1 wins partition 2 while node 3 lacks entries, and then has more load than it can serve.
func TestSaturatedWinnerOfFailoverHandsOffToReturnedVoter(t *testing.T) {
	t.Parallel()
	for _, isDisabled := range []bool{false, true} {
		config := sim.NewScriptConfig()
		config.Settings.DisableRelief = isDisabled
		runConfiguredOverloadScript(t, config, paymentKind{isOneShot: true, isCrossPartition: true}, 1, func(s *overloadScript) {
			rate := 0.8 * s.measureCapacity()
			s.GetMachine(3).CrashProcess(sim.CrashKill)
			s.offerLoad(rate, 8*time.Second, paymentTimeout)
			s.GetMachine(3).StartProcess()
			waitForPromotions(s.Script)
			s.GetMachine(2).CrashProcess(sim.CrashKill)
			s.offerLoad(rate, 6*time.Second, paymentTimeout)
			s.waitForPayments()
			isShared := s.LocatePartition(1).LeaderId != s.LocatePartition(2).LeaderId
			s.Require(isShared != isDisabled, "two nodes lead the partitions: %t, with DisableRelief %t", isShared, isDisabled)
		})
	}
}

// A node is saturated soon after it has won an election, which was the first one, or which the operator has confirmed.
func TestChosenLeadersStayOnSaturatedNode(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		runOverloadScript(t, paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
			if hasFailover {
				s.GetMachine(2).CrashProcess(sim.CrashKill)
				s.PutValue(sim.SecondKey, "after the failover")
			}
			nodeID := s.LocatePartition(2).LeaderId
			s.TransferLeader(2, nodeID)
			s.TransferLeader(1, nodeID)
			s.offerLoad(1000, 2*time.Second, paymentTimeout)
			s.waitForPayments()
			for id := uint64(1); id <= 2; id++ {
				s.Require(s.LocatePartition(id).LeaderId == nodeID, "partition %d has left node %d, with hasFailover %t", id, nodeID, hasFailover)
			}
		})
	}
}
