package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// expectKnownIssue requires a failure that the README lists under "Known issues".
func (s *script) expectKnownIssue(isShown bool, actual any) {
	s.require(isShown, "the result is %v, expected the known issue; once it is fixed, require the right result, and remove it from the README", actual)
}

// Expected to fail: the resent commit must be answered as expired.
func TestKnownIssueLostCommitOfClientWithFastClockIsExecutedAgain(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		s.control.clockOffset = time.Hour
		token := s.beginAtFirstKey()
		s.requireSuccess("commit", s.store.CommitDetached(s.newContext(), token, client.Put(firstKey, nil)))
		s.control.clockOffset = 0
		s.recoverFromNode1()
		err := s.store.CommitDetached(s.newContext(), token, client.Put(firstKey, nil))
		s.expectKnownIssue(err == nil, err)
	})
}

// Expected to fail: the put must commit.
func TestKnownIssueCorrectedClockRefusesTransactions(t *testing.T) {
	config := newScriptConfig()
	config.settings.Retention = 2 * time.Second
	runScript(t, config, func(s *script) {
		s.getMachine(1).clockOffset, s.control.clockOffset = time.Hour, time.Hour
		for range 10 {
			s.putValue(firstKey, "ahead")
			s.sleepFor(time.Second)
		}
		s.getMachine(1).clockOffset, s.control.clockOffset = 0, 0
		s.sleepFor(10 * time.Second)
		err := s.control.connectClient(s.getClientConfig()).Put(s.newContext(), firstKey, []byte("corrected"))
		s.expectKnownIssue(errors.Is(err, client.ErrOutcomeExpired), err)
	})
}
