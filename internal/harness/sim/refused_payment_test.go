package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestRefusedDetachedPaymentsStopLoggingOnExhaustedDisks(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "1")
		s.putValue(secondKey, "2")
		s.setDisksFull(true, false, 1, 2, 3)
		s.waitUntilWritesAreRefused()
		begin := func() (client.TransactionID, client.Token) {
			id, token, err := s.store.BeginDetached(s.newContext(), firstKey, nil)
			s.requireSuccess("begin", err)
			return id, token
		}
		readForUpdate := func(keys ...[]byte) (client.Token, error) {
			statement := &api.Statement{}
			for _, key := range keys {
				statement.Keys = append(statement.Keys, &api.KeyRead{Key: key, ForUpdate: true})
			}
			_, token := begin()
			_, token, err := s.store.ExecuteDetached(s.newContext(), token, statement)
			return token, err
		}
		payment := []client.Operation{client.Put(firstKey, []byte("3")), client.Put(secondKey, []byte("4"))}
		for paymentCount := 0; ; paymentCount++ {
			s.require(paymentCount < 5000, "%d refused payments have logged their first statement", paymentCount)
			token, err := readForUpdate(firstKey)
			if err != nil {
				s.requireDiskFull("a first statement", err)
				break
			}
			s.requireDiskFull("a commit after a statement", s.store.CommitDetached(s.newContext(), token, payment[0]))
		}

		// A repeated refusal must leave no lock on the other partition.
		otherKey := fmt.Append(nil, string(secondKey), "/other")
		_, err := readForUpdate(firstKey, otherKey)
		s.requireDiskFull("a further first statement", err)
		startTime := s.now
		s.requireSuccess("delete", s.store.Delete(s.newContext(), otherKey))
		s.require(s.now-startTime < time.Second, "the delete took %v, expected it not to wait for a lock", s.now-startTime)

		var undecidedID client.TransactionID
		var undecidedToken client.Token
		s.waitUntil("a commit is refused without a record", func() error {
			undecidedID, undecidedToken = begin()
			err := s.store.CommitDetached(s.newContext(), undecidedToken, payment...)
			s.require(errors.Is(err, client.ErrDiskFull), "the commit returned %v, expected ErrDiskFull", err)
			if client.IsRetryable(err) {
				return fmt.Errorf("the refusal is definite: %w", err)
			}
			return nil
		})

		_, token := begin()
		deletion := &api.Statement{Mutations: []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: firstKey}}}
		deletion.Keys = []*api.KeyRead{{Key: secondKey}}
		result, token, err := s.store.ExecuteDetached(s.newContext(), token, deletion)
		s.requireSuccess("delete in a first statement", err)
		s.require(string(result.Values[0].Value) == "2", "the other partition returned %v, expected the value 2", result.Values[0])
		s.requireSuccess("commit the delete", s.store.CommitDetached(s.newContext(), token))
		s.requireValue(s.store, firstKey, "")

		s.setDisksFull(false, false, 1, 2, 3)
		s.waitUntilWritesResume()
		s.requireSuccess("resend the commit", s.store.CommitDetached(s.newContext(), undecidedToken, payment...))
		s.requireStatus(undecidedID, client.StatusCommitted)
		s.requireValue(s.store, secondKey, "4")
	})
}
