package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// terminateNode drains and ends a node, as SIGTERM does.
func (s *script) terminateNode(nodeID uint64) node.DrainState {
	m, startTime := s.getMachine(nodeID), s.now
	for drain := m.process.node.StartShutdownDrain(); ; s.sleepFor(5 * time.Millisecond) {
		if state := drain.PollState(s.now - startTime); state == node.DrainComplete || state == node.DrainTimedOut {
			m.crashProcess(crashKill)
			return state
		}
	}
}

// openTransaction returns a transaction that has written valueBytes to key, and cannot be rebuilt.
func (s *script) openTransaction(key []byte, valueBytes int) *client.Txn {
	txn := s.store.Begin(client.WithoutRebuild(), client.WithTimeout(2*time.Minute))
	s.requireSuccess("put", txn.Put(s.newContext(), key, make([]byte, valueBytes)))
	s.requireSuccess("flush", txn.Flush(s.newContext()))
	return txn
}

// openIdleTransactions returns the function that commits the count transactions under prefix.
func (s *script) openIdleTransactions(prefix string, count, valueBytes int) (commitAll func()) {
	var transactions []*client.Txn
	for index := range count {
		transactions = append(transactions, s.openTransaction(fmt.Appendf(nil, "%s%d", prefix, index), valueBytes))
	}
	return func() {
		for _, txn := range transactions {
			s.requireSuccess("commit", txn.Commit(s.newContext()))
		}
	}
}

// delayPeerData delays the entries that are sent to nodeID, or to all nodes if that is 0, but no pings.
func (s *script) delayPeerData(nodeID uint64, delay time.Duration) {
	s.network.getDelay = func(route link) time.Duration {
		if route.class == env.ClassData && max(route.from, route.to) < firstHostID && (nodeID == 0 || route.to == nodeID) {
			return delay
		}
		return 0
	}
}

func TestStoppingSwitchTargetKeepsOpenTransactions(t *testing.T) {
	// The request to campaign arrives at any time between the signal and the exit.
	for delay := 10 * time.Millisecond; delay < 280*time.Millisecond; delay += 20 * time.Millisecond {
		runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
			commitAll := s.openIdleTransactions("c", 3, 100)
			s.delayPeerData(0, 35*time.Millisecond)
			sealed := &future{}
			takeOvers := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
				isTakeOver := message.GetTakeOver() != nil && p.to == 3
				if isTakeOver && !sealed.isDone {
					sealed.isDone = true
					s.schedule(delay, p.deliver)
				}
				return isTakeOver
			})
			s.transferLeader(api.MetadataPartitionID, 2)
			s.startTransfer(1, 3)
			s.requireSuccess("seal", s.waitForTask("the seal", sealed))
			s.addTrigger(stepVoteRequest, func(route link) bool {
				s.require(route.from != 3, "node 3 campaigns while it is stopping")
				return true
			})
			s.terminateNode(3)
			s.network.removeFilter(takeOvers)
			commitAll()
		})
	}
}

func TestShutdownDrainWaitsForProgressingCopy(t *testing.T) {
	runScriptSeeds(t, newCopyConfig(), 1, func(s *script) {
		commitAll := s.openIdleTransactions("c", 500, copiedValueBytes)
		s.delayPeerData(0, 50*time.Millisecond)
		startTime := s.now
		state := s.terminateNode(1)
		s.require(s.now-startTime > api.DrainTimeout, "the drain took %v, expected more than %v", s.now-startTime, api.DrainTimeout)
		s.network.getDelay = nil
		commitAll()
		s.require(state == node.DrainComplete, "the drain ended in state %d, expected it to complete", state)
	})
}

func TestShutdownDrainTimesOutIfEveryCopyFails(t *testing.T) {
	runScriptSeeds(t, newCopyConfig(), 1, func(s *script) {
		s.openIdleTransactions("c", 100, copiedValueBytes)
		cut := s.dropPeerMessages(func(p *packet, _ *peerpb.PeerMessage) bool { return getEntryBytes(p) >= copiedValueBytes })
		s.requireMaxDuration("the drain", 3*api.DrainTimeout, func() {
			state := s.terminateNode(1)
			s.require(state == node.DrainTimedOut, "the drain ended in state %d, expected a timeout", state)
		})
		s.network.removeFilter(cut)
	})
}

func TestShutdownDrainWaitsForThirdVoter(t *testing.T) {
	runScriptSeeds(t, newCopyConfig(), 2, func(s *script) {
		commitAll := s.openIdleTransactions("c", 200, copiedValueBytes)
		s.delayPeerData(3, 40*time.Millisecond)
		s.transferLeader(1, 2)
		s.terminateNode(1)
		s.requireMaxDuration("a commit", time.Second, func() { s.putValue(firstKey, "after the stop") })
		s.network.getDelay = nil
		commitAll()
	})
}
