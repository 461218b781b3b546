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

// Expected to fail: the transaction must abort, as it does if one partition receives both statements.
func TestKnownIssueChangedUnansweredStatementIsNotDetected(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		firstToken := s.beginAtFirstKey()
		// The home would otherwise learn of the first statement.
		homeRequests := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPartitionId() == 1
		})
		_, _, err := s.store.ExecuteDetached(s.control.newTimeoutContext(100*time.Millisecond), firstToken, newPutsStatement("debit", secondKey))
		s.require(err != nil, "the first statement succeeded, expected a timeout")
		s.network.removeFilter(homeRequests)
		s.require(s.checkNoTransactions(s.locatePartition(2)) != nil, "partition 2 has no transaction, expected that of the first statement")
		_, token, err := s.store.ExecuteDetached(s.newContext(), firstToken, newPutsStatement("credit", firstKey))
		if err == nil {
			err = s.store.CommitDetached(s.newContext(), token)
		}
		s.expectKnownIssue(err == nil, err)
		s.requireValue(s.store, firstKey, "credit")
		s.requireValue(s.store, secondKey, "")
	})
}
