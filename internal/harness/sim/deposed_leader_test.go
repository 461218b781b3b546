package sim

import (
	"errors"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// resumeDeposedLeader resumes node 1 as a leader that has not heard of its successor,
// until the returned filter is removed.
func (s *script) resumeDeposedLeader() *filter {
	peerMessages := s.network.addFilter(true, func(p *packet) bool { return p.to == 1 && p.from < firstHostID })
	deposed := s.getMachine(1).process
	deposed.deferred = nil
	deposed.resumeExecution()
	return peerMessages
}

func newPutStatement(key []byte, value string) *api.Statement {
	return &api.Statement{Mutations: []*api.Mutation{{Key: key, Value: []byte(value)}}}
}

func TestDeposedLeaderDoesNotReportContextOfSuccessorAsLost(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		stale := s.control.connectClient(s.getClientConfig())
		s.requireValue(stale, firstKey, "")
		s.getMachine(1).process.isPaused = true
		s.putValue(firstKey, "old")
		_, token, err := s.store.BeginDetached(s.newContext(), firstKey, nil)
		s.requireSuccess("begin", err)
		_, token, err = s.store.ExecuteDetached(s.newContext(), token, newPutStatement(firstKey, "first"))
		s.requireSuccess("write on the successor", err)

		peerMessages := s.resumeDeposedLeader()
		_, token, err = stale.ExecuteDetached(s.newContext(), token, newPutStatement(firstKey, "second"))
		s.requireSuccess("write with a stale route", err)
		s.requireSuccess("commit", stale.CommitDetached(s.newContext(), token))
		s.network.removeFilter(peerMessages)
		s.getMachine(1).crashProcess(crashKill)
		s.requireValue(s.store, firstKey, "second")
	})
}

func TestTransactionOpenedOnDeposedLeaderAbortsCleanly(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		stale := s.control.connectClient(s.getClientConfig())
		s.requireValue(stale, firstKey, "")
		s.getMachine(1).process.isPaused = true
		s.putValue(firstKey, "old")

		peerMessages := s.resumeDeposedLeader()
		// The home is the other partition, since a deposed leader cannot log the statement marker.
		_, token, err := stale.BeginDetached(s.newContext(), secondKey, nil)
		s.requireSuccess("begin", err)
		_, token, err = stale.ExecuteDetached(s.newContext(), token, newPutStatement(firstKey, "new"))
		s.requireSuccess("write on the deposed leader", err)
		err = stale.CommitDetached(s.newContext(), token)
		s.require(errors.Is(err, client.ErrContextLost), "commit returned %v, expected %v", err, client.ErrContextLost)
		s.network.removeFilter(peerMessages)
		s.getMachine(1).crashProcess(crashKill)
		s.requireValue(s.store, firstKey, "old")
	})
}

func TestDetachedTransactionOpensOnSuccessorOfDeposedHome(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		stale := s.control.connectClient(s.getClientConfig())
		s.requireValue(stale, firstKey, "")
		s.getMachine(1).process.isPaused = true
		s.putValue(firstKey, "old")

		peerMessages := s.resumeDeposedLeader()
		_, token, err := stale.ExecuteDetached(s.newContext(), s.beginAtFirstKey(), newPutStatement(firstKey, "new"))
		s.requireSuccess("write", err)
		s.getMachine(1).crashProcess(crashKill)
		s.network.removeFilter(peerMessages)
		s.requireSuccess("commit", stale.CommitDetached(s.newContext(), token))
		s.requireValue(s.store, firstKey, "new")
	})
}
