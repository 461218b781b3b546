package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func newPutsStatement(value string, keys ...[]byte) *api.Statement {
	statement := &api.Statement{}
	for _, key := range keys {
		statement.Mutations = append(statement.Mutations, &api.Mutation{Key: key, Value: []byte(value)})
	}
	return statement
}

// commitAfterAbandonedStatement lets a statement reach partition 2 but not the home, and continues from token without it.
func (s *script) commitAfterAbandonedStatement(token client.Token) error {
	lost := s.network.addFilter(false, func(p *packet) bool {
		request, _ := p.message.(*api.Request)
		return request.GetPartitionId() == 1
	})
	_, _, err := s.store.ExecuteDetached(s.control.newTimeoutContext(50*time.Millisecond), token, newPutsStatement("abandoned", firstKey, secondKey))
	s.require(err != nil, "the statement succeeded, expected a timeout")
	s.network.removeFilter(lost)
	for _, key := range []string{"b", "y"} {
		if _, token, err = s.store.ExecuteDetached(s.newContext(), token, newPutsStatement("later", []byte(key))); err != nil {
			return err
		}
	}
	return s.store.CommitDetached(s.newContext(), token)
}

func TestAbandonedFirstStatementOfPartitionDoesNotCommit(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		err := s.commitAfterAbandonedStatement(s.beginAtFirstKey())
		s.require(err != nil, "the transaction committed, expected an error")
		s.requireValue(s.store, secondKey, "")
	})
}

func TestAbandonedLaterStatementDoesNotCommit(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		_, token, err := s.store.ExecuteDetached(s.newContext(), s.beginAtFirstKey(), newPutsStatement("earlier", firstKey, secondKey))
		s.requireSuccess("execute", err)
		err = s.commitAfterAbandonedStatement(token)
		s.require(err != nil, "the transaction committed, expected an error")
		s.requireValue(s.store, firstKey, "")
		s.requireValue(s.store, secondKey, "")
	})
}

func TestFirstStatementThatWaitsBeyondRetentionTimesOut(t *testing.T) {
	config := newScriptConfig()
	config.settings.Retention = 2 * time.Second
	runScript(t, config, func(s *script) {
		holder := s.store.Begin()
		_, _, err := holder.GetForUpdate(s.newContext(), firstKey)
		s.requireSuccess("lock the key", err)
		waiter := s.control.startTask(func() error {
			_, token, err := s.store.BeginDetached(s.newContext(), firstKey, nil)
			s.requireSuccess("begin", err)
			_, _, err = s.store.ExecuteDetached(s.control.newTimeoutContext(30*time.Second), token, newPutsStatement("late", firstKey))
			return err
		})
		s.sleepFor(20 * time.Second)
		holder.Rollback()
		s.requireMaxDuration("the statement", time.Second, func() { err = s.waitForTask("the statement", waiter) })
		_, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
		s.require(isUnknown || client.IsRetryable(err), "the statement returned %v, expected an abort or an expired outcome", err)
	})
}
