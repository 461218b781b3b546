package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestRebuildAfterLostCommitOfClientWithFastClockIsExpired(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.TransferLeader(1, 2)
		s.PutValue([]byte("b"), "lost")
		s.Control.ClockOffset = time.Hour
		txn := s.Store.Begin()
		s.Control.ClockOffset = 0
		_, _, err := txn.Get(s.NewContext(), []byte("b"))
		s.RequireSuccess("read", err)
		responses := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			response, _ := p.Message.(*api.Response)
			return response.GetOutcome() != nil
		})
		commit := s.Control.StartTask(func() error {
			return txn.Commit(s.Control.NewTimeoutContext(time.Minute), client.Put(sim.FirstKey, []byte("lost")))
		})
		s.SleepFor(100 * time.Millisecond)
		s.RequireValue(s.Store, sim.FirstKey, "lost")
		s.Network.RemoveFilter(responses)
		s.RecoverFromNode1()
		requireExpiredWithoutEffect(s, s.WaitForTask("commit", commit))
	})
}

func TestLateStatementDoesNotAbortLostCommitOfClientWithFastClock(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.TransferLeader(1, 2)
		s.Control.ClockOffset = time.Hour
		id, firstToken, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil)
		s.RequireSuccess("begin", err)
		s.Control.ClockOffset = 0
		statement := sim.NewPutsStatement("lost", sim.FirstKey)
		_, token, err := s.Store.ExecuteDetached(s.NewContext(), firstToken, statement)
		s.RequireSuccess("execute", err)
		s.RequireSuccess("commit", s.Store.CommitDetached(s.NewContext(), token))
		s.RecoverFromNode1()
		_, _, err = s.Store.ExecuteDetached(s.NewContext(), firstToken, statement)
		requireExpiredWithoutEffect(s, err)
		s.RequireStatus(id, client.StatusExpired)
	})
}

func TestSlowClientDoesNotSkipRetentionAfterLossAndSplit(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.TransferLeader(1, 2)
		s.RecoverFromNode1()
		s.SplitAtKey([]byte("c"))
		s.RequireValue(s.Store, []byte("d"), "")
		s.Control.ClockOffset = -time.Minute
		_ = s.Store.Put(s.NewContext(), []byte("d"), nil) // It expires, and returns the bound.
		id := s.CommitKeys([]byte("d"))
		s.Control.ClockOffset = 0
		lead := time.Duration(id.StartTime() - s.Control.GetWallTime())
		s.Require(lead < time.Second, "the ID is %v ahead, expected less than 1s", lead)
	})
}
