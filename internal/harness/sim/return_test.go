package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// beginIdleTransaction writes key in a transaction that aborts if its context is lost.
func (s *script) beginIdleTransaction(key []byte) *client.Txn {
	txn := s.store.Begin(client.WithoutRebuild())
	s.requireSuccess("put", txn.Put(s.newContext(), key, []byte("idle")))
	s.requireSuccess("flush", txn.Flush(s.newContext()))
	return txn
}

// stopGracefully does what SIGTERM does.
func (s *script) stopGracefully(m *machine) {
	m.process.node.StartShutdownDrain()
	s.sleepFor(pollInterval)
	s.waitUntil(fmt.Sprintf("node %d leads nothing", m.id), func() error {
		if count := m.process.node.GetLeaderCount(); count > 0 {
			return fmt.Errorf("it leads %d partitions", count)
		}
		return nil
	})
	m.crashProcess(crashKill)
}

// delayConnections holds back each direction of each connection between nodeID and a peer for
// its own time, as dialing and retransmission do.
func (s *script) delayConnections(nodeID uint64, maxDelay time.Duration) {
	drawDelay := func() time.Duration { return s.drawDuration(0, maxDelay>>s.drawInt(0, 4)) }
	for _, peerID := range s.listOtherNodes(nodeID) {
		for _, route := range []link{{from: nodeID, to: peerID}, {from: peerID, to: nodeID}} {
			for _, route.class = range []env.Class{env.ClassControl, env.ClassData} {
				delayed := route
				hold := s.network.addFilter(true, func(p *packet) bool { return p.link == delayed })
				s.schedule(drawDelay(), func() { s.network.removeFilter(hold) })
			}
		}
	}
}

func TestIdleTransactionsSurviveSwitchesWhileNodesReturn(t *testing.T) {
	const roundCount, switchDuration, maxDialDelay = 6, 500 * time.Millisecond, 300 * time.Millisecond
	// Each fault but SIGTERM hits a node without leaders, so that it causes no failover.
	faults := []struct {
		name        string
		injectFault func(s *script, m *machine) (endFault func())
	}{
		{"sigterm", func(s *script, m *machine) func() {
			s.stopGracefully(m)
			return m.startProcess
		}},
		{"kill", func(s *script, m *machine) func() {
			s.moveLeadersAway(m)
			m.crashProcess(crashKill)
			return m.startProcess
		}},
		{"pause", func(s *script, m *machine) func() {
			s.moveLeadersAway(m)
			m.process.isPaused = true
			return m.process.resumeExecution
		}},
		{"cut", func(s *script, m *machine) func() {
			s.moveLeadersAway(m)
			cut := s.network.addFilter(true, func(p *packet) bool { return p.involvesEndpoint(m.id) })
			return func() { s.network.removeFilter(cut) }
		}},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				transactions := []*client.Txn{s.beginIdleTransaction(firstKey), s.beginIdleTransaction(secondKey)}
				for round := range roundCount {
					m := s.machines[round%len(s.machines)]
					endFault := fault.injectFault(s, m)
					s.sleepFor(s.drawDuration(0, 1500*time.Millisecond))
					s.delayConnections(m.id, maxDialDelay)
					endFault()
					endTime := s.now + switchDuration
					for _, task := range []*future{s.startRandomSwitches(1, endTime), s.startRandomSwitches(2, endTime)} {
						s.requireSuccess("switch", s.waitForTask("the switches", task))
					}
					s.waitUntilHealthy()
				}
				for _, txn := range transactions {
					s.requireSuccess("commit an idle transaction", txn.Commit(s.newContext()))
				}
			})
		})
	}
}

// The pause is too short for the peers to detect, but their silence timeouts keep running while
// only the data connections have resumed.
func TestSwitchToNodeWithDelayedPingsKeepsTransactions(t *testing.T) {
	const pause, pingDelay = 300 * time.Millisecond, 400 * time.Millisecond
	runScript(t, newScriptConfig(), func(s *script) {
		txn, target := s.beginIdleTransaction(firstKey), s.getMachine(3)
		s.moveLeadersAway(target)
		s.sleepFor(time.Second)
		target.process.isPaused = true
		s.sleepFor(pause)
		pings := s.network.addFilter(true, func(p *packet) bool { return p.from == target.id && p.class == env.ClassControl })
		target.process.resumeExecution()
		transfer := s.startTransfer(1, target.id)
		s.sleepFor(pingDelay)
		s.network.removeFilter(pings)
		// The leader may refuse the target once it suspects it.
		_ = s.waitForTask("the transfer", transfer)
		s.requireSuccess("commit", txn.Commit(s.newContext()))
	})
}

func (s *script) moveLeadersAway(m *machine) {
	s.requireSuccess("drain", s.admin.Drain(s.newContext(), m.id))
	s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), m.id))
}

// startRandomSwitches transfers the partition's leadership to random voters until endTime.
func (s *script) startRandomSwitches(partitionID uint64, endTime time.Duration) *future {
	return s.control.startTask(func() error {
		for s.now < endTime {
			// The leader may refuse a target that has not returned yet.
			_, _ = s.admin.TransferLeader(s.newContext(), partitionID, uint64(s.drawInt(1, len(s.machines))))
			s.sleepFor(s.drawDuration(0, 15*time.Millisecond))
		}
		return nil
	})
}

func TestSwitchTakesOneTermWhileThirdVoterSuspectsTarget(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		txn := s.beginIdleTransaction(firstKey)
		s.stopGracefully(s.getMachine(3))
		pings := s.network.addFilter(true, func(p *packet) bool { return p.link == link{3, 2, env.ClassControl} })
		s.getMachine(3).startProcess()
		for _, targetID := range slices.Repeat([]uint64{3, 1}, 10) {
			expectedTerm := s.locatePartition(1).Term + 1
			s.transferLeader(1, targetID)
			s.sleepFor(50 * time.Millisecond)
			route := s.locatePartition(1)
			s.require(route.LeaderId == targetID && route.Term == expectedTerm, "node %d leads term %d, expected node %d and term %d", route.LeaderId, route.Term, targetID, expectedTerm)
		}
		s.network.removeFilter(pings)
		s.requireSuccess("commit", txn.Commit(s.newContext()))
	})
}

// Node 3 becomes a candidate while the leader seems to have failed, and its requests for
// votes arrive only after the leader has returned.
func TestLeaderKeepsTransactionsWhenCandidateReturnsWithNewerTerm(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		txn := s.beginIdleTransaction(firstKey)
		s.sleepFor(time.Second)
		isCandidate := false
		candidateCut := s.network.addFilter(true, func(p *packet) bool {
			envelope, _ := p.message.(*peerpb.PeerMessage)
			kind := decodeRaftMessage(p.message).GetType()
			isCandidate = isCandidate || p.from == 3 && envelope.GetPartitionId() == 1 && kind == raftpb.MsgVote
			return isCandidate && p.involvesEndpoint(3)
		})
		s.network.addFilter(false, func(p *packet) bool {
			return !isCandidate && p.from == 2 && decodeRaftMessage(p.message).GetType() == raftpb.MsgPreVote
		})
		leaderCut := s.network.addFilter(false, func(p *packet) bool { return p.connects([]uint64{1}, []uint64{2, 3}) })
		for !isCandidate {
			s.sleepFor(time.Millisecond)
		}
		s.network.removeFilter(leaderCut)
		s.sleepFor(time.Second)
		s.network.removeFilter(candidateCut)
		s.sleepFor(time.Second)
		s.requireSuccess("commit", txn.Commit(s.newContext()))
	})
}
