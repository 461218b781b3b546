package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestLeaderWithFastClockDoesNotExecuteLostCommitAgain(t *testing.T) {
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
		copies := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetFirstCopyAgeMs() != 0
		})
		s.recoverFromNode1()
		for _, m := range s.machines {
			m.clockOffset = time.Hour
		}
		s.network.removeFilter(copies)
		s.requireExpiredWithoutEffect(s.waitForTask("commit", commit))
	})
}
