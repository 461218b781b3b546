package commit

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestStatementThatIsResentToClientWithOlderRoutesCommits(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		_, token, err := s.Store.ExecuteDetached(s.NewContext(), s.BeginAtFirstKey(), sim.NewPutsStatement("earlier", sim.FirstKey, sim.SecondKey))
		s.RequireSuccess("execute", err)
		s.SplitAtKey([]byte("p"))
		informed := s.Control.ConnectClient(s.GetClientConfig())
		s.RequireValue(informed, []byte("q"), "")
		statement := sim.NewPutsStatement("resent", sim.FirstKey)
		_, _, err = informed.ExecuteDetached(s.NewContext(), token, statement)
		s.RequireSuccess("send the statement", err)
		_, token, err = s.Store.ExecuteDetached(s.NewContext(), token, statement)
		s.RequireSuccess("resend the statement", err)
		s.RequireSuccess("commit", s.Store.CommitDetached(s.NewContext(), token))
		s.RequireValue(s.Store, sim.SecondKey, "earlier")
	})
}
