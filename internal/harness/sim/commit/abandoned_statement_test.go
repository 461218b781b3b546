package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// commitAfterAbandonedStatement lets a statement reach partition 2 but not the home, and continues from token without it.
func commitAfterAbandonedStatement(s *sim.Script, token client.Token) error {
	// The gateway that sends the later calls must not know of the statement.
	otherGateway := s.Control.ConnectClient(s.GetClientConfig())
	lost := s.Network.AddFilter(false, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		return request.GetPartitionId() == 1
	})
	_, _, err := otherGateway.ExecuteDetached(s.Control.NewTimeoutContext(50*time.Millisecond), token, sim.NewPutsStatement("abandoned", sim.FirstKey, sim.SecondKey))
	s.Require(err != nil, "the statement succeeded, expected a timeout")
	s.Network.RemoveFilter(lost)
	for _, key := range []string{"b", "y"} {
		if _, token, err = s.Store.ExecuteDetached(s.NewContext(), token, sim.NewPutsStatement("later", []byte(key))); err != nil {
			return err
		}
	}
	return s.Store.CommitDetached(s.NewContext(), token)
}

func TestAbandonedFirstStatementOfPartitionDoesNotCommit(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		err := commitAfterAbandonedStatement(s, s.BeginAtFirstKey())
		s.Require(err != nil, "the transaction committed, expected an error")
		s.RequireValue(s.Store, sim.SecondKey, "")
	})
}

func TestAbandonedLaterStatementDoesNotCommit(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		_, token, err := s.Store.ExecuteDetached(s.NewContext(), s.BeginAtFirstKey(), sim.NewPutsStatement("earlier", sim.FirstKey, sim.SecondKey))
		s.RequireSuccess("execute", err)
		err = commitAfterAbandonedStatement(s, token)
		s.Require(err != nil, "the transaction committed, expected an error")
		s.RequireValue(s.Store, sim.FirstKey, "")
		s.RequireValue(s.Store, sim.SecondKey, "")
	})
}

func TestFirstStatementThatWaitsBeyondRetentionTimesOut(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.Retention = 2 * time.Second
	sim.RunScript(t, config, func(s *sim.Script) {
		holder := s.Store.Begin()
		_, _, err := holder.GetForUpdate(s.NewContext(), sim.FirstKey)
		s.RequireSuccess("lock the key", err)
		waiter := s.Control.StartTask(func() error {
			_, token, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil)
			s.RequireSuccess("begin", err)
			_, _, err = s.Store.ExecuteDetached(s.Control.NewTimeoutContext(30*time.Second), token, sim.NewPutsStatement("late", sim.FirstKey))
			return err
		})
		s.SleepFor(20 * time.Second)
		holder.Rollback()
		s.RequireMaxDuration("the statement", time.Second, func() { err = s.WaitForTask("the statement", waiter) })
		_, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
		s.Require(isUnknown || client.IsRetryable(err), "the statement returned %v, expected an abort or an expired outcome", err)
	})
}
