package commit

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// splitAfterUnansweredStatement lets statement reach only partition 2, which an earlier one has used,
// and then moves SecondKey to a child. It returns the token from before statement.
func splitAfterUnansweredStatement(s *sim.Script, statement *api.Statement) client.Token {
	_, token, err := s.Store.ExecuteDetached(s.NewContext(), s.BeginAtFirstKey(), sim.NewPutsStatement("earlier", sim.FirstKey, sim.SecondKey))
	s.RequireSuccess("execute", err)
	// The gateway that sends the later calls must not know of the statement.
	otherGateway := s.Control.ConnectClient(s.GetClientConfig())
	lost := s.Network.AddFilter(false, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		return request.GetPartitionId() == 1
	})
	_, _, err = otherGateway.ExecuteDetached(s.Control.NewTimeoutContext(50*time.Millisecond), token, statement)
	s.Require(err != nil, "the statement succeeded, expected a timeout")
	s.Network.RemoveFilter(lost)
	s.SplitAtKey([]byte("p"))
	return token
}

func TestAbandonedStatementInChildOfSplitDoesNotCommit(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		token := splitAfterUnansweredStatement(s, sim.NewPutsStatement("abandoned", sim.FirstKey, sim.SecondKey))
		_, token, err := s.Store.ExecuteDetached(s.NewContext(), token, sim.NewPutsStatement("later", []byte("b")))
		if err == nil {
			err = s.Store.CommitDetached(s.NewContext(), token)
		}
		s.Require(err != nil, "the transaction committed, expected an error")
		s.RequireValue(s.Store, sim.SecondKey, "")
	})
}

func TestStatementThatIsResentAfterSplitCommits(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		statement := sim.NewPutsStatement("resent", sim.FirstKey, sim.SecondKey)
		_, token, err := s.Store.ExecuteDetached(s.NewContext(), splitAfterUnansweredStatement(s, statement), statement)
		s.RequireSuccess("resend the statement", err)
		s.RequireSuccess("commit", s.Store.CommitDetached(s.NewContext(), token))
		s.RequireValue(s.Store, sim.SecondKey, "resent")
	})
}
