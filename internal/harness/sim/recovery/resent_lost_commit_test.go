package recovery

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLostCommitOfClientWithFastClockIsNotExecutedAgain(t *testing.T) {
	t.Parallel()
	t.Run("token", func(t *testing.T) {
		sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			s.TransferLeader(1, 2)
			s.Control.ClockOffset = time.Hour
			token := s.BeginAtFirstKey()
			s.RequireSuccess("commit", s.Store.CommitDetached(s.NewContext(), token, client.Put(sim.FirstKey, []byte("lost"))))
			s.Control.ClockOffset = 0
			s.RecoverFromNode1()
			requireExpiredWithoutEffect(s, s.Store.CommitDetached(s.NewContext(), token, client.Put(sim.FirstKey, []byte("lost"))))
			s.RequireSuccess("later commit", s.Store.CommitDetached(s.NewContext(), s.BeginAtFirstKey(), client.Put(sim.FirstKey, nil)))
		})
	})
	t.Run("unanswered request", func(t *testing.T) {
		sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			s.TransferLeader(1, 2)
			s.PutValue([]byte("b"), "routed")
			responses := s.Network.AddFilter(false, func(p *sim.Packet) bool {
				response, _ := p.Message.(*api.Response)
				return response.GetOutcome() != nil
			})
			s.Control.ClockOffset = time.Hour
			txn := s.Store.Begin()
			s.Control.ClockOffset = 0
			commit := s.Control.StartTask(func() error {
				return txn.Commit(s.Control.NewTimeoutContext(time.Minute), client.Put(sim.FirstKey, []byte("lost")))
			})
			s.SleepFor(100 * time.Millisecond)
			s.RequireValue(s.Store, sim.FirstKey, "lost")
			s.Network.RemoveFilter(responses)
			s.RecoverFromNode1()
			requireExpiredWithoutEffect(s, s.WaitForTask("commit", commit))
		})
	})
}

func requireExpiredWithoutEffect(s *sim.Script, err error) {
	s.Require(errors.Is(err, client.ErrOutcomeExpired) && errors.As(err, new(*client.OutcomeUnknownError)), "the resent commit returned %v, expected an expired outcome", err)
	s.RequireValue(s.Store, sim.FirstKey, "")
}

// The client's cached leader is wiped, so its first copy after the loss is redirected.
func TestRedirectedCommitOfClientThatMissedLossSucceeds(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.TransferLeader(1, 2)
		s.PutValue(sim.FirstKey, "lost")
		s.RecoverFromNode1()
		s.RequireSuccess("commit", s.Store.Begin().Commit(s.NewContext(), client.Put(sim.FirstKey, nil)))
	})
}

// The request has no age, so only its loss count shows that it precedes the loss.
func TestDelayedCopyOfLostCommitIsNotExecuted(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.Control.ClockOffset = time.Hour
		_, commit := s.NewPutCommit("lost")
		commit.GetCommit().Header.HasLossCounts = true
		s.Control.ClockOffset = 0
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.TransferLeader(1, 2)
		s.PutValue([]byte("b"), "routed")
		response, err := s.CallNode(2, proto.CloneOf(commit))
		s.Require(response.GetOutcome().IsCommitted(), "the commit returned %v, %v, expected it to commit", response, err)
		s.RecoverFromNode1()
		response, _ = s.CallNode(1, commit)
		s.Require(response.GetOutcome().IsLost(), "the copy returned %v, expected a lost outcome", response)
	})
}
