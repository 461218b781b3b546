package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLateResendOfAbortedExecuteReportsNoFailover(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		holder := s.LockKeys(sim.FirstKey)
		_, token, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil, client.WithTimeout(time.Minute))
		s.RequireSuccess("begin", err)
		statement := &api.Statement{Keys: []*api.KeyRead{{Key: sim.FirstKey, ForUpdate: true}}}
		// The leader aborts the waiting statement shortly before its deadline, and its caller never learns that.
		loss := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			response, _ := p.Message.(*api.Response)
			return response.GetOutcome() != nil
		})
		_, _, err = s.Store.ExecuteDetached(s.Control.NewTimeoutContext(300*time.Millisecond), token, statement)
		s.Require(errors.As(err, new(*client.OutcomeUnknownError)), "the first copy returned %v, expected an unknown outcome", err)
		s.Network.RemoveFilter(loss)
		holder.Rollback()

		s.SleepFor(2 * api.IdleTimeout)
		_, _, err = s.Store.ExecuteDetached(s.NewContext(), token, statement)
		s.Require(errors.Is(err, client.ErrConflict), "the second copy returned %v, expected ErrConflict", err)
	})
}
