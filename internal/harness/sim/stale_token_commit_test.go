package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestCommitsWithDifferentTokensDoNotMix(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		firstToken := s.beginAtFirstKey()
		_, token, err := s.store.ExecuteDetached(s.newContext(), firstToken, &api.Statement{Mutations: []*api.Mutation{{Key: secondKey, Value: []byte("-30")}}})
		s.requireSuccess("write the debit", err)
		s.getMachine(2).crashProcess(crashKill)
		s.requireValue(s.store, secondKey, "")
		operations := []client.Operation{client.Add(firstKey, 30), client.Put([]byte("y"), nil)}
		queries := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetStatus().GetSettle()
		})
		err = s.store.CommitDetached(s.control.newTimeoutContext(100*time.Millisecond), firstToken, operations...)
		s.require(err != nil, "the commit with the first token succeeded, expected an error")
		s.network.removeFilter(queries)
		err = s.store.CommitDetached(s.newContext(), token, operations...)
		s.require(client.IsRetryable(err), "the commit without the lost debit returned %v, expected an abort", err)
		s.requireValue(s.store, firstKey, "")
	})
}
