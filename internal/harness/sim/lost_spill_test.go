package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestAcceptedLossDoesNotAbortCommitOfWhichOnlySpillSurvives(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.transferLeader(1, 2)
		txn := s.store.Begin()
		s.requireSuccess("spill", errors.Join(txn.Put(s.newContext(), firstKey, make([]byte, api.MaxValueBytes)), txn.Flush(s.newContext())))
		s.sleepFor(time.Second)
		s.getMachine(1).crashProcess(crashKill)
		s.requireSuccess("commit", txn.Commit(s.newContext()))
		s.wipeDisks(2, 3)
		s.getMachine(1).startProcess()
		s.requireLossReported(firstKey)
		s.recoverPartitions()
		s.sleepFor(settleDuration)
		s.requireStatus(txn.ID(), client.StatusExpired)
	})
}
