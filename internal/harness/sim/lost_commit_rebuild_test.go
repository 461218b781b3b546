package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestRebuildAfterLostCommitOfClientWithFastClockIsExpired(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		s.putValue([]byte("b"), "lost")
		s.control.clockOffset = time.Hour
		txn := s.store.Begin()
		s.control.clockOffset = 0
		_, _, err := txn.Get(s.newContext(), []byte("b"))
		s.requireSuccess("read", err)
		responses := s.network.addFilter(false, func(p *packet) bool {
			response, _ := p.message.(*api.Response)
			return response.GetOutcome() != nil
		})
		commit := s.control.startTask(func() error {
			return txn.Commit(s.control.newTimeoutContext(time.Minute), client.Put(firstKey, []byte("lost")))
		})
		s.sleepFor(100 * time.Millisecond)
		s.requireValue(s.store, firstKey, "lost")
		s.network.removeFilter(responses)
		s.recoverFromNode1()
		s.requireExpiredWithoutEffect(s.waitForTask("commit", commit))
	})
}

func TestLateStatementDoesNotAbortLostCommitOfClientWithFastClock(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		s.control.clockOffset = time.Hour
		id, firstToken, err := s.store.BeginDetached(s.newContext(), firstKey, nil)
		s.requireSuccess("begin", err)
		s.control.clockOffset = 0
		statement := newPutsStatement("lost", firstKey)
		_, token, err := s.store.ExecuteDetached(s.newContext(), firstToken, statement)
		s.requireSuccess("execute", err)
		s.requireSuccess("commit", s.store.CommitDetached(s.newContext(), token))
		s.recoverFromNode1()
		_, _, err = s.store.ExecuteDetached(s.newContext(), firstToken, statement)
		s.requireExpiredWithoutEffect(err)
		s.requireStatus(id, client.StatusExpired)
	})
}

func TestSlowClientDoesNotSkipRetentionAfterLossAndSplit(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		s.recoverFromNode1()
		s.splitAtKey([]byte("c"))
		s.requireValue(s.store, []byte("d"), "")
		s.control.clockOffset = -time.Minute
		_ = s.store.Put(s.newContext(), []byte("d"), nil) // It expires, and returns the bound.
		id := s.commitKeys([]byte("d"))
		s.control.clockOffset = 0
		lead := time.Duration(id.StartTime() - s.control.GetWallTime())
		s.require(lead < time.Second, "the ID is %v ahead, expected less than 1s", lead)
	})
}
