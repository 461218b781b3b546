package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// terminateNode drains and ends a node, as SIGTERM does.
func terminateNode(s *sim.Script, nodeID uint64) node.DrainState {
	m, startTime := s.GetMachine(nodeID), s.Now
	for drain := m.Process.Node.StartShutdownDrain(); ; s.SleepFor(5 * time.Millisecond) {
		if state := drain.PollState(s.Now - startTime); state == node.DrainComplete || state == node.DrainTimedOut {
			m.CrashProcess(sim.CrashKill)
			return state
		}
	}
}

// openTransaction returns a transaction that has written valueBytes to key, and cannot be rebuilt.
func openTransaction(s *sim.Script, key []byte, valueBytes int) *client.Txn {
	txn := s.Store.Begin(client.WithoutRebuild(), client.WithTimeout(2*time.Minute))
	s.RequireSuccess("put", txn.Put(s.NewContext(), key, make([]byte, valueBytes)))
	s.RequireSuccess("flush", txn.Flush(s.NewContext()))
	return txn
}

// openIdleTransactions returns the function that commits the count transactions under prefix.
func openIdleTransactions(s *sim.Script, prefix string, count, valueBytes int) (commitAll func()) {
	var transactions []*client.Txn
	for index := range count {
		transactions = append(transactions, openTransaction(s, fmt.Appendf(nil, "%s%d", prefix, index), valueBytes))
	}
	return func() {
		for _, txn := range transactions {
			s.RequireSuccess("commit", txn.Commit(s.NewContext()))
		}
	}
}

// delayPeerData delays the entries that are sent to nodeID, or to all nodes if that is 0, but no pings.
func delayPeerData(s *sim.Script, nodeID uint64, delay time.Duration) {
	s.Network.GetDelay = func(route sim.Link) time.Duration {
		if route.Class == env.ClassData && max(route.From, route.To) < sim.FirstHostID && (nodeID == 0 || route.To == nodeID) {
			return delay
		}
		return 0
	}
}

func TestStoppingSwitchTargetKeepsOpenTransactions(t *testing.T) {
	t.Parallel()
	// The request to campaign arrives at any time between the signal and the exit.
	for delay := 10 * time.Millisecond; delay < 280*time.Millisecond; delay += 20 * time.Millisecond {
		sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
			commitAll := openIdleTransactions(s, "c", 3, 100)
			delayPeerData(s, 0, 35*time.Millisecond)
			sealed := &sim.Future{}
			takeOvers := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
				isTakeOver := message.GetTakeOver() != nil && p.To == 3
				if isTakeOver && !sealed.IsDone {
					sealed.IsDone = true
					s.Schedule(delay, p.Deliver)
				}
				return isTakeOver
			})
			s.TransferLeader(api.MetadataPartitionID, 2)
			s.StartTransfer(1, 3)
			s.RequireSuccess("seal", s.WaitForTask("the seal", sealed))
			s.AddTrigger(sim.StepVoteRequest, func(route sim.Link) bool {
				s.Require(route.From != 3, "node 3 campaigns while it is stopping")
				return true
			})
			terminateNode(s, 3)
			s.Network.RemoveFilter(takeOvers)
			commitAll()
		})
	}
}

func TestShutdownDrainWaitsForProgressingCopy(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewCopyConfig(), 1, func(s *sim.Script) {
		commitAll := openIdleTransactions(s, "c", 500, sim.CopiedValueBytes)
		delayPeerData(s, 0, 50*time.Millisecond)
		startTime := s.Now
		state := terminateNode(s, 1)
		s.Require(s.Now-startTime > api.DrainTimeout, "the drain took %v, expected more than %v", s.Now-startTime, api.DrainTimeout)
		s.Network.GetDelay = nil
		commitAll()
		s.Require(state == node.DrainComplete, "the drain ended in state %d, expected it to complete", state)
	})
}

func TestShutdownDrainTimesOutIfEveryCopyFails(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewCopyConfig(), 1, func(s *sim.Script) {
		openIdleTransactions(s, "c", 100, sim.CopiedValueBytes)
		cut := s.DropPeerMessages(func(p *sim.Packet, _ *peerpb.PeerMessage) bool { return sim.GetEntryBytes(p) >= sim.CopiedValueBytes })
		s.RequireMaxDuration("the drain", 3*api.DrainTimeout, func() {
			state := terminateNode(s, 1)
			s.Require(state == node.DrainTimedOut, "the drain ended in state %d, expected a timeout", state)
		})
		s.Network.RemoveFilter(cut)
	})
}

func TestShutdownDrainWaitsForThirdVoter(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewCopyConfig(), 2, func(s *sim.Script) {
		commitAll := openIdleTransactions(s, "c", 200, sim.CopiedValueBytes)
		delayPeerData(s, 3, 40*time.Millisecond)
		s.TransferLeader(1, 2)
		terminateNode(s, 1)
		s.RequireMaxDuration("a commit", time.Second, func() { s.PutValue(sim.FirstKey, "after the stop") })
		s.Network.GetDelay = nil
		commitAll()
	})
}
