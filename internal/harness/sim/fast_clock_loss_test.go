package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (s *script) commitWithFastClock(keys ...[]byte) client.TransactionID {
	s.control.clockOffset = time.Hour
	defer func() { s.control.clockOffset = 0 }()
	return s.commitKeys(keys...)
}

func TestLostCommitOfClientWithFastClockIsReportedExpired(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		_, commit := s.newPutCommit("unrelated")
		s.deposeNode1(commit)
		id := s.commitWithFastClock([]byte("b"))
		s.recoverFromNode1()
		s.requireStatus(id, client.StatusExpired)
	})
}

func TestLostVoteForClientWithFastClockIsReportedExpired(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		finishes := s.dropFinishes()
		calls := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool { return message.GetCall() != nil })
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		id := s.commitWithFastClock(secondKey, firstKey)
		s.recoverFromNode1()
		s.network.removeFilter(finishes)
		s.network.removeFilter(calls)
		s.requireStatus(id, client.StatusExpired)
	})
}

// The client's cached leader survives, so no redirect tells it of the resumption.
func TestTransactionThatBeginsAfterLossIsReportedAborted(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 2, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		idle := s.store
		s.store = s.control.connectClient(s.getClientConfig())
		s.recoverFromNode1()
		s.store = idle
		s.putValue(firstKey, "later")
		id, _, err := s.store.BeginDetached(s.newContext(), firstKey, nil)
		s.requireSuccess("begin", err)
		s.requireStatus(id, client.StatusAborted)
	})
}
