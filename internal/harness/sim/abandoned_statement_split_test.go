package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// splitAfterUnansweredStatement lets statement reach only partition 2, which an earlier one has used,
// and then moves secondKey to a child. It returns the token from before statement.
func (s *script) splitAfterUnansweredStatement(statement *api.Statement) client.Token {
	_, token, err := s.store.ExecuteDetached(s.newContext(), s.beginAtFirstKey(), newPutsStatement("earlier", firstKey, secondKey))
	s.requireSuccess("execute", err)
	lost := s.network.addFilter(false, func(p *packet) bool {
		request, _ := p.message.(*api.Request)
		return request.GetPartitionId() == 1
	})
	_, _, err = s.store.ExecuteDetached(s.control.newTimeoutContext(50*time.Millisecond), token, statement)
	s.require(err != nil, "the statement succeeded, expected a timeout")
	s.network.removeFilter(lost)
	s.splitAtKey([]byte("p"))
	return token
}

func TestAbandonedStatementInChildOfSplitDoesNotCommit(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 2, func(s *script) {
		token := s.splitAfterUnansweredStatement(newPutsStatement("abandoned", firstKey, secondKey))
		_, token, err := s.store.ExecuteDetached(s.newContext(), token, newPutsStatement("later", []byte("b")))
		if err == nil {
			err = s.store.CommitDetached(s.newContext(), token)
		}
		s.require(err != nil, "the transaction committed, expected an error")
		s.requireValue(s.store, secondKey, "")
	})
}

func TestStatementThatIsResentAfterSplitCommits(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 2, func(s *script) {
		statement := newPutsStatement("resent", firstKey, secondKey)
		_, token, err := s.store.ExecuteDetached(s.newContext(), s.splitAfterUnansweredStatement(statement), statement)
		s.requireSuccess("resend the statement", err)
		s.requireSuccess("commit", s.store.CommitDetached(s.newContext(), token))
		s.requireValue(s.store, secondKey, "resent")
	})
}
