package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func (s *script) beginAtFirstKey() client.Token {
	_, token, err := s.store.BeginDetached(s.newContext(), firstKey, nil, client.WithTimeout(10*time.Second))
	s.requireSuccess("begin", err)
	return token
}

func newTransferOperations(amount int64) []client.Operation {
	return []client.Operation{client.Add(firstKey, -amount), client.Add(secondKey, amount)}
}

// prepareOnOnePartition sends a commit that reaches only partitionID, and cancels it.
func (s *script) prepareOnOnePartition(partitionID uint64, token client.Token, operations []client.Operation) {
	loss := s.network.addFilter(false, func(p *packet) bool {
		request, _ := p.message.(*api.Request)
		return request.GetCommit() != nil && request.PartitionId != partitionID
	})
	err := s.store.CommitDetached(s.control.newTimeoutContext(200*time.Millisecond), token, operations...)
	s.require(errors.As(err, new(*client.OutcomeUnknownError)), "the first commit returned %v, expected an unknown outcome", err)
	s.network.removeFilter(loss)
}

func TestCommitsWithDifferentOperationsDoNotMix(t *testing.T) {
	for _, partitionID := range []uint64{1, 2} {
		runScript(t, newScriptConfig(), func(s *script) {
			token := s.beginAtFirstKey()
			s.prepareOnOnePartition(partitionID, token, newTransferOperations(30))
			s.transferLeader(partitionID, 3)
			err := s.store.CommitDetached(s.newContext(), token, newTransferOperations(50)...)
			s.requireValue(s.store, firstKey, "")
			s.requireValue(s.store, secondKey, "")
			s.require(client.IsRetryable(err), "the changed commit returned %v, expected an abort", err)

			token = s.beginAtFirstKey()
			s.prepareOnOnePartition(partitionID, token, newTransferOperations(30))
			s.requireSuccess("resend the identical commit", s.store.CommitDetached(s.newContext(), token, newTransferOperations(30)...))
			s.requireValue(s.store, firstKey, "-30")
			s.requireValue(s.store, secondKey, "30")
		})
	}
}

func TestChangedCommitOfCommittedTransactionIsRefused(t *testing.T) {
	for operationCount, expectedCredit := range map[int]string{1: "", 2: "30"} {
		runScript(t, newScriptConfig(), func(s *script) {
			token, operations := s.beginAtFirstKey(), newTransferOperations(30)[:operationCount]
			s.requireSuccess("commit", s.store.CommitDetached(s.newContext(), token, operations...))
			s.getMachine(1).crashProcess(crashKill)
			for _, changed := range [][]client.Operation{newTransferOperations(50), newTransferOperations(50)[:1], nil} {
				err := s.store.CommitDetached(s.newContext(), token, changed...)
				s.require(errors.Is(err, client.ErrCommitted), "the changed commit returned %v, expected %v", err, client.ErrCommitted)
			}
			s.requireSuccess("resend the identical commit", s.store.CommitDetached(s.newContext(), token, operations...))
			s.requireValue(s.store, firstKey, "-30")
			s.requireValue(s.store, secondKey, expectedCredit)
		})
	}
}

func TestTokenOfBeginDoesNotRestartTransactionWithLostStatements(t *testing.T) {
	newWrite := func(key []byte) *api.Statement {
		return &api.Statement{Mutations: []*api.Mutation{{Key: key, Value: []byte("30")}}}
	}
	for lossName, loseContext := range map[string]func(*script){
		"failover": func(s *script) { s.getMachine(1).crashProcess(crashKill) },
		"timeout":  func(s *script) { s.sleepFor(25 * time.Second) },
	} {
		for callName, reuseToken := range map[string]func(*script, client.Token) error{
			"commit": func(s *script, token client.Token) error {
				return s.store.CommitDetached(s.newContext(), token, client.Add(secondKey, 30))
			},
			"execute": func(s *script, token client.Token) error {
				_, _, err := s.store.ExecuteDetached(s.newContext(), token, newWrite(secondKey))
				return err
			},
		} {
			t.Run(callName+" after "+lossName, func(t *testing.T) {
				runScript(t, newScriptConfig(), func(s *script) {
					token, unusedToken := s.beginAtFirstKey(), s.beginAtFirstKey()
					_, _, err := s.store.ExecuteDetached(s.newContext(), token, newWrite(firstKey))
					s.requireSuccess("execute", err)
					loseContext(s)
					err = reuseToken(s, token)
					s.require(errors.Is(err, client.ErrContextLost), "the call returned %v, expected %v", err, client.ErrContextLost)
					s.requireValue(s.store, firstKey, "")
					s.requireValue(s.store, secondKey, "")
					s.requireSuccess("commit without statements", s.store.CommitDetached(s.newContext(), unusedToken, newTransferOperations(1)...))
				})
			})
		}
	}
}
