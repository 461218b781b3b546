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
