package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// beginIdleTransaction writes key in a transaction that aborts if its context is lost.
func beginIdleTransaction(s *sim.Script, key []byte) *client.Txn {
	txn := s.Store.Begin(client.WithoutRebuild())
	s.RequireSuccess("put", txn.Put(s.NewContext(), key, []byte("idle")))
	s.RequireSuccess("flush", txn.Flush(s.NewContext()))
	return txn
}

// stopGracefully does what SIGTERM does.
func stopGracefully(s *sim.Script, m *sim.Machine) {
	m.Process.Node.StartShutdownDrain()
	s.SleepFor(sim.PollInterval)
	s.WaitUntil(fmt.Sprintf("node %d leads nothing", m.ID), func() error {
		if count := m.Process.Node.GetLeaderCount(); count > 0 {
			return fmt.Errorf("it leads %d partitions", count)
		}
		return nil
	})
	m.CrashProcess(sim.CrashKill)
}

// delayConnections holds back each direction of each connection between nodeID and a peer for
// its own time, as dialing and retransmission do.
func delayConnections(s *sim.Script, nodeID uint64, maxDelay time.Duration) {
	drawDelay := func() time.Duration { return s.DrawDuration(0, maxDelay>>s.DrawInt(0, 4)) }
	for _, peerID := range s.ListOtherNodes(nodeID) {
		for _, route := range []sim.Link{{From: nodeID, To: peerID}, {From: peerID, To: nodeID}} {
			for _, route.Class = range []env.Class{env.ClassControl, env.ClassData} {
				delayed := route
				hold := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.Link == delayed })
				s.Schedule(drawDelay(), func() { s.Network.RemoveFilter(hold) })
			}
		}
	}
}

func TestIdleTransactionsSurviveSwitchesWhileNodesReturn(t *testing.T) {
	t.Parallel()
	const roundCount, switchDuration, maxDialDelay = 6, 500 * time.Millisecond, 300 * time.Millisecond
	// Each fault but SIGTERM hits a node without leaders, so that it causes no failover.
	faults := []struct {
		name        string
		injectFault func(s *sim.Script, m *sim.Machine) (endFault func())
	}{
		{"sigterm", func(s *sim.Script, m *sim.Machine) func() {
			stopGracefully(s, m)
			return m.StartProcess
		}},
		{"kill", func(s *sim.Script, m *sim.Machine) func() {
			moveLeadersAway(s, m)
			m.CrashProcess(sim.CrashKill)
			return m.StartProcess
		}},
		{"pause", func(s *sim.Script, m *sim.Machine) func() {
			moveLeadersAway(s, m)
			m.Process.IsPaused = true
			return m.Process.ResumeExecution
		}},
		{"cut", func(s *sim.Script, m *sim.Machine) func() {
			moveLeadersAway(s, m)
			cut := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.InvolvesEndpoint(m.ID) })
			return func() { s.Network.RemoveFilter(cut) }
		}},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				transactions := []*client.Txn{beginIdleTransaction(s, sim.FirstKey), beginIdleTransaction(s, sim.SecondKey)}
				for round := range roundCount {
					m := s.Machines[round%len(s.Machines)]
					endFault := fault.injectFault(s, m)
					s.SleepFor(s.DrawDuration(0, 1500*time.Millisecond))
					delayConnections(s, m.ID, maxDialDelay)
					endFault()
					endTime := s.Now + switchDuration
					for _, task := range []*sim.Future{startRandomSwitches(s, 1, endTime), startRandomSwitches(s, 2, endTime)} {
						s.RequireSuccess("switch", s.WaitForTask("the switches", task))
					}
					s.WaitUntilHealthy()
				}
				for _, txn := range transactions {
					s.RequireSuccess("commit an idle transaction", txn.Commit(s.NewContext()))
				}
			})
		})
	}
}

// The pause is too short for the peers to detect, but their silence timeouts keep running while
// only the data connections have resumed.
func TestSwitchToNodeWithDelayedPingsKeepsTransactions(t *testing.T) {
	t.Parallel()
	const pause, pingDelay = 300 * time.Millisecond, 400 * time.Millisecond
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		txn, target := beginIdleTransaction(s, sim.FirstKey), s.GetMachine(3)
		moveLeadersAway(s, target)
		s.SleepFor(time.Second)
		target.Process.IsPaused = true
		s.SleepFor(pause)
		pings := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.From == target.ID && p.Class == env.ClassControl })
		target.Process.ResumeExecution()
		transfer := s.StartTransfer(1, target.ID)
		s.SleepFor(pingDelay)
		s.Network.RemoveFilter(pings)
		// The leader may refuse the target once it suspects it.
		_ = s.WaitForTask("the transfer", transfer)
		s.RequireSuccess("commit", txn.Commit(s.NewContext()))
	})
}

func moveLeadersAway(s *sim.Script, m *sim.Machine) {
	s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), m.ID))
	s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), m.ID))
}

// startRandomSwitches transfers the partition's leadership to random voters until EndTime.
func startRandomSwitches(s *sim.Script, partitionID uint64, endTime time.Duration) *sim.Future {
	return s.Control.StartTask(func() error {
		for s.Now < endTime {
			// The leader may refuse a target that has not returned yet.
			_, _ = s.Admin.TransferLeader(s.NewContext(), partitionID, uint64(s.DrawInt(1, len(s.Machines))))
			s.SleepFor(s.DrawDuration(0, 15*time.Millisecond))
		}
		return nil
	})
}

func TestSwitchTakesOneTermWhileThirdVoterSuspectsTarget(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		txn := beginIdleTransaction(s, sim.FirstKey)
		stopGracefully(s, s.GetMachine(3))
		pings := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.Link == sim.Link{From: 3, To: 2, Class: env.ClassControl} })
		s.GetMachine(3).StartProcess()
		for _, targetID := range slices.Repeat([]uint64{3, 1}, 10) {
			expectedTerm := s.LocatePartition(1).Term + 1
			s.TransferLeader(1, targetID)
			s.SleepFor(50 * time.Millisecond)
			route := s.LocatePartition(1)
			s.Require(route.LeaderId == targetID && route.Term == expectedTerm, "node %d leads term %d, expected node %d and term %d", route.LeaderId, route.Term, targetID, expectedTerm)
		}
		s.Network.RemoveFilter(pings)
		s.RequireSuccess("commit", txn.Commit(s.NewContext()))
	})
}

// Node 3 becomes a candidate while the leader seems to have failed, and its requests for
// votes arrive only after the leader has returned.
func TestLeaderKeepsTransactionsWhenCandidateReturnsWithNewerTerm(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		txn := beginIdleTransaction(s, sim.FirstKey)
		s.SleepFor(time.Second)
		isCandidate := false
		candidateCut := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			envelope, _ := p.Message.(*peerpb.PeerMessage)
			kind := sim.DecodeRaftMessage(p.Message).GetType()
			isCandidate = isCandidate || p.From == 3 && envelope.GetPartitionId() == 1 && kind == raftpb.MsgVote
			return isCandidate && p.InvolvesEndpoint(3)
		})
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			return !isCandidate && p.From == 2 && sim.DecodeRaftMessage(p.Message).GetType() == raftpb.MsgPreVote
		})
		leaderCut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.Connects([]uint64{1}, []uint64{2, 3}) })
		for !isCandidate {
			s.SleepFor(time.Millisecond)
		}
		s.Network.RemoveFilter(leaderCut)
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(candidateCut)
		s.SleepFor(time.Second)
		s.RequireSuccess("commit", txn.Commit(s.NewContext()))
	})
}
