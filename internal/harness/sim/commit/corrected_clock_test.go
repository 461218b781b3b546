package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestCorrectedClockRefusesOnlyExpiredTransactions(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.Retention = 2 * time.Second
	sim.RunScript(t, config, func(s *sim.Script) {
		s.GetMachine(1).ClockOffset, s.Control.ClockOffset = time.Hour, time.Hour
		token, credit := s.BeginAtFirstKey(), client.Add([]byte("b"), 1)
		s.RequireSuccess("commit", s.Store.CommitDetached(s.NewContext(), token, credit))
		for range 10 {
			s.PutValue(sim.FirstKey, "ahead")
			s.SleepFor(time.Second)
		}
		s.GetMachine(1).ClockOffset, s.Control.ClockOffset = 0, 0
		s.SleepFor(10 * time.Second)
		s.Store = s.Control.ConnectClient(s.GetClientConfig())
		s.PutValue(sim.FirstKey, "corrected")
		s.RequireStatus(s.CommitKeys(sim.SecondKey, []byte("c")), client.StatusCommitted)
		err := s.Store.CommitDetached(s.NewContext(), token, credit)
		s.Require(errors.Is(err, client.ErrOutcomeExpired), "the resent commit returned %v, expected an expired outcome", err)
		s.RequireValue(s.Store, []byte("b"), "1")
	})
}
