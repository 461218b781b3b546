package handoff

import (
	"errors"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestDeposedLeaderDoesNotReportContextOfSuccessorAsLost(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		stale := s.Control.ConnectClient(s.GetClientConfig())
		s.RequireValue(stale, sim.FirstKey, "")
		s.GetMachine(1).Process.IsPaused = true
		s.PutValue(sim.FirstKey, "old")
		_, token, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil)
		s.RequireSuccess("begin", err)
		_, token, err = s.Store.ExecuteDetached(s.NewContext(), token, sim.NewPutStatement(sim.FirstKey, "first"))
		s.RequireSuccess("write on the successor", err)

		peerMessages := s.ResumeDeposedLeader()
		_, token, err = stale.ExecuteDetached(s.NewContext(), token, sim.NewPutStatement(sim.FirstKey, "second"))
		s.RequireSuccess("write with a stale route", err)
		s.RequireSuccess("commit", stale.CommitDetached(s.NewContext(), token))
		s.Network.RemoveFilter(peerMessages)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RequireValue(s.Store, sim.FirstKey, "second")
	})
}

func TestTransactionOpenedOnDeposedLeaderAbortsCleanly(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		stale := s.Control.ConnectClient(s.GetClientConfig())
		s.RequireValue(stale, sim.FirstKey, "")
		s.GetMachine(1).Process.IsPaused = true
		s.PutValue(sim.FirstKey, "old")

		peerMessages := s.ResumeDeposedLeader()
		// The home is the other partition, since a deposed leader cannot log the statement marker.
		_, token, err := stale.BeginDetached(s.NewContext(), sim.SecondKey, nil)
		s.RequireSuccess("begin", err)
		_, token, err = stale.ExecuteDetached(s.NewContext(), token, sim.NewPutStatement(sim.FirstKey, "new"))
		s.RequireSuccess("write on the deposed leader", err)
		err = stale.CommitDetached(s.NewContext(), token)
		s.Require(errors.Is(err, client.ErrContextLost), "commit returned %v, expected %v", err, client.ErrContextLost)
		s.Network.RemoveFilter(peerMessages)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RequireValue(s.Store, sim.FirstKey, "old")
	})
}

func TestDetachedTransactionOpensOnSuccessorOfDeposedHome(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		stale := s.Control.ConnectClient(s.GetClientConfig())
		s.RequireValue(stale, sim.FirstKey, "")
		s.GetMachine(1).Process.IsPaused = true
		s.PutValue(sim.FirstKey, "old")

		peerMessages := s.ResumeDeposedLeader()
		_, token, err := stale.ExecuteDetached(s.NewContext(), s.BeginAtFirstKey(), sim.NewPutStatement(sim.FirstKey, "new"))
		s.RequireSuccess("write", err)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.Network.RemoveFilter(peerMessages)
		s.RequireSuccess("commit", stale.CommitDetached(s.NewContext(), token))
		s.RequireValue(s.Store, sim.FirstKey, "new")
	})
}
