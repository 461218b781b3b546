package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLeaderWithFastClockDoesNotExecuteLostCommitAgain(t *testing.T) {
	t.Parallel()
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
		copies := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetFirstCopyAgeMs() != 0
		})
		s.RecoverFromNode1()
		for _, m := range s.Machines {
			m.ClockOffset = time.Hour
		}
		s.Network.RemoveFilter(copies)
		requireExpiredWithoutEffect(s, s.WaitForTask("commit", commit))
	})
}
