package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func commitWithFastClock(s *sim.Script, keys ...[]byte) client.TransactionID {
	s.Control.ClockOffset = time.Hour
	defer func() { s.Control.ClockOffset = 0 }()
	return s.CommitKeys(keys...)
}

func TestLostCommitOfClientWithFastClockIsReportedExpired(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		_, commit := s.NewPutCommit("unrelated")
		deposeNode1(s, commit)
		id := commitWithFastClock(s, []byte("b"))
		s.RecoverFromNode1()
		s.RequireStatus(id, client.StatusExpired)
	})
}

func TestLostVoteForClientWithFastClockIsReportedExpired(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		finishes := s.DropFinishes()
		calls := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.GetCall() != nil })
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.TransferLeader(1, 2)
		id := commitWithFastClock(s, sim.SecondKey, sim.FirstKey)
		s.RecoverFromNode1()
		s.Network.RemoveFilter(finishes)
		s.Network.RemoveFilter(calls)
		s.RequireStatus(id, client.StatusExpired)
	})
}

// The client's cached leader survives, so no redirect tells it of the unsafe recovery.
func TestTransactionThatBeginsAfterLossIsReportedAborted(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		idle := s.Store
		s.Store = s.Control.ConnectClient(s.GetClientConfig())
		s.RecoverFromNode1()
		s.Store = idle
		s.PutValue(sim.FirstKey, "later")
		id, _, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil)
		s.RequireSuccess("begin", err)
		s.RequireStatus(id, client.StatusAborted)
	})
}
