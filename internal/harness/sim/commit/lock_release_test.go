package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// isolateNodes cuts all links between nodes, and waits until the nodes detect that.
func isolateNodes(s *sim.Script) *sim.Filter {
	cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.From < sim.FirstHostID && p.To < sim.FirstHostID })
	s.SleepFor(time.Second)
	return cut
}

// isolateNodesAfterSeal is isolateNodes, once partition 1 has sealed a handoff.
func isolateNodesAfterSeal(s *sim.Script) *sim.Filter {
	isSealed := false
	cut := s.Network.AddFilter(false, func(p *sim.Packet) bool {
		message, isFromPeer := p.Message.(*peerpb.PeerMessage)
		isSealed = isSealed || message.GetTakeOver() != nil
		return isSealed && isFromPeer
	})
	_, err := s.Admin.TransferLeader(s.Control.NewTimeoutContext(time.Second), 1, 3)
	s.Require(isSealed && err != nil, "the switch returned %v with isSealed %t, expected a timeout after the seal", err, isSealed)
	return cut
}

func TestLocksOfTimedOutStatementEndWithOutage(t *testing.T) {
	t.Parallel()
	outages := []struct {
		name  string
		start func(*sim.Script) *sim.Filter
	}{
		{"while serving", isolateNodes},
		{"after a seal", isolateNodesAfterSeal},
	}
	for _, outage := range outages {
		t.Run(outage.name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				txn := s.BeginWithLocks(sim.FirstKey, sim.SecondKey)
				cut := outage.start(s)
				_, _, err := txn.Get(s.Control.NewTimeoutContext(sim.StatementTimeout), []byte("b"))
				s.Require(errors.As(err, new(*client.AbortedError)), "Get returned %v, expected an abort", err)
				s.SleepFor(2 * time.Second)
				s.Network.RemoveFilter(cut)
				s.RequireMaxDuration("the release of the locks", sim.MaxReleaseDelay, func() {
					s.PutValue(sim.FirstKey, "free")
					s.PutValue(sim.SecondKey, "free")
				})
			})
		})
	}
}

func TestLocksOfLostRollbackExpireAfterOutage(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		aborted, live := s.BeginWithLocks(sim.FirstKey), s.BeginWithLocks([]byte("b"))
		cut := isolateNodesAfterSeal(s)
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetRelease() != nil
		})
		aborted.Rollback()
		s.SleepFor(api.IdleTimeout)
		s.Network.RemoveFilter(cut)
		s.RequireMaxDuration("the expiry", api.IdleTimeout+sim.MaxReleaseDelay, func() { s.PutValue(sim.FirstKey, "free") })
		s.RequireSuccess("commit the other transaction", live.Commit(s.NewContext()))
	})
}

func TestPreparedLocksEndWithOutageOfOtherParticipant(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return message.GetPartitionId() == 2
		})
		s.CommitWithUnknownOutcome(client.Put(sim.FirstKey, []byte("debit")), client.Put(sim.SecondKey, []byte("credit")))
		writer := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), sim.FirstKey, []byte("free")) })
		s.SleepFor(api.IdleTimeout + 2*time.Second)
		s.Require(!writer.IsDone, "a put returned %v, expected it to wait for the prepared transaction", writer.Err)
		s.Network.RemoveFilter(cut)
		s.SleepFor(sim.MaxReleaseDelay)
		s.Require(writer.IsDone && writer.Err == nil, "the put has isDone %t and error %v, expected success", writer.IsDone, writer.Err)
	})
}
