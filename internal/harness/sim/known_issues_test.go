package sim

import (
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
