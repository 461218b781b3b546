package commit

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestTokenIsValidAlthoughDeposedLeaderReportsOldRange(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		stale := s.Control.ConnectClient(s.GetClientConfig())
		s.RequireValue(stale, sim.FirstKey, "")
		deposed := s.GetMachine(1).Process
		deposed.IsPaused = true
		_, err := s.Admin.SplitPartition(s.NewContext(), []byte("f"))
		s.RequireSuccess("split", err)
		_, token, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil)
		s.RequireSuccess("begin", err)
		write := &api.Statement{Mutations: []*api.Mutation{{Key: sim.FirstKey, Value: []byte("new")}}}
		_, token, err = s.Store.ExecuteDetached(s.NewContext(), token, write)
		s.RequireSuccess("write", err)

		// Node 1 still serves, until it hears of its successor.
		news := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			_, isFromPeer := p.Message.(*peerpb.PeerMessage)
			return isFromPeer && p.To == 1
		})
		deposed.DiscardDeferredInput()
		deposed.ResumeExecution()
		s.RequireSuccess("commit", stale.CommitDetached(s.NewContext(), token))
		s.Network.RemoveFilter(news)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RequireValue(s.Store, sim.FirstKey, "new")
	})
}
