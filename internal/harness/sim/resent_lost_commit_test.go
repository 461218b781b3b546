package sim

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestLostCommitOfClientWithFastClockIsNotExecutedAgain(t *testing.T) {
	t.Run("token", func(t *testing.T) {
		runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
			s.getMachine(1).crashProcess(crashKill)
			s.transferLeader(1, 2)
			s.control.clockOffset = time.Hour
			token := s.beginAtFirstKey()
			s.requireSuccess("commit", s.store.CommitDetached(s.newContext(), token, client.Put(firstKey, []byte("lost"))))
			s.control.clockOffset = 0
			s.recoverFromNode1()
			s.requireExpiredWithoutEffect(s.store.CommitDetached(s.newContext(), token, client.Put(firstKey, []byte("lost"))))
			s.requireSuccess("later commit", s.store.CommitDetached(s.newContext(), s.beginAtFirstKey(), client.Put(firstKey, nil)))
		})
	})
	t.Run("unanswered request", func(t *testing.T) {
		runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
			s.getMachine(1).crashProcess(crashKill)
			s.transferLeader(1, 2)
			s.putValue([]byte("b"), "routed")
			responses := s.network.addFilter(false, func(p *packet) bool {
				response, _ := p.message.(*api.Response)
				return response.GetOutcome() != nil
			})
			s.control.clockOffset = time.Hour
			txn := s.store.Begin()
			s.control.clockOffset = 0
			commit := s.control.startTask(func() error {
				return txn.Commit(s.control.newTimeoutContext(time.Minute), client.Put(firstKey, []byte("lost")))
			})
			s.sleepFor(100 * time.Millisecond)
			s.requireValue(s.store, firstKey, "lost")
			s.network.removeFilter(responses)
			s.recoverFromNode1()
			s.requireExpiredWithoutEffect(s.waitForTask("commit", commit))
		})
	})
}

func (s *script) requireExpiredWithoutEffect(err error) {
	s.require(errors.Is(err, client.ErrOutcomeExpired) && errors.As(err, new(*client.OutcomeUnknownError)), "the resent commit returned %v, expected an expired outcome", err)
	s.requireValue(s.store, firstKey, "")
}

// The client's cached leader is wiped, so its first copy after the loss is redirected.
func TestRedirectedCommitOfClientThatMissedLossSucceeds(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		s.putValue(firstKey, "lost")
		s.recoverFromNode1()
		s.requireSuccess("commit", s.store.Begin().Commit(s.newContext(), client.Put(firstKey, nil)))
	})
}

// Expected to fail: the resent commit must be answered as expired. Its request has no age.
func TestKnownIssueLostCommitOfReleasedClientWithFastClockIsExecutedAgain(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.control.clockOffset = time.Hour
		_, commit := s.newPutCommit("lost")
		s.control.clockOffset = 0
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		s.putValue([]byte("b"), "routed")
		response, err := s.callNode(2, proto.CloneOf(commit))
		s.require(response.GetOutcome().IsCommitted(), "the commit returned %v, %v, expected it to commit", response, err)
		s.recoverFromNode1()
		response, _ = s.callNode(1, commit)
		s.expectKnownIssue(response.GetOutcome().IsCommitted(), response)
	})
}
