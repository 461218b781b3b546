package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// measureLockWait returns the duration of a put of firstKey.
func (s *script) measureLockWait() time.Duration {
	startTime := s.now
	s.requireSuccess("put", s.store.Run(s.newContext(), func(txn *client.Txn) error { return txn.Put(s.newContext(), firstKey, nil) }))
	return s.now - startTime
}

func TestCloseRepeatsLostRollback(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		holder, finishes := s.lockKeys(firstKey), s.dropFinishes()
		holder.Rollback()
		s.requireSuccess("close", s.store.Close())
		s.sleepFor(100 * time.Millisecond)
		s.network.removeFilter(finishes)
		s.store = s.control.connectClient(s.getClientConfig())
		duration := s.measureLockWait()
		s.require(duration < time.Second, "the put took %v, expected less than 1s", duration)
	})
}

func TestOutageAfterSealDoesNotExtendTimeout(t *testing.T) {
	const timeout = 8 * time.Second
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		_, token, err := s.store.BeginDetached(s.newContext(), firstKey, nil, client.WithTimeout(timeout))
		s.requireSuccess("begin", err)
		_, _, err = s.store.ExecuteDetached(s.newContext(), token, newPutsStatement("abandoned", firstKey))
		s.requireSuccess("execute", err)
		outage := s.isolateNodesAfterSeal()
		// Only the target has imported the handoff, and started its timers.
		s.getMachine(3).crashProcess(crashKill)
		s.sleepFor(timeout)
		s.network.removeFilter(outage)
		s.putValue([]byte("b"), "unlocked")
		duration := s.measureLockWait()
		s.require(duration < time.Second, "the put took %v, expected less than 1s", duration)
	})
}

func TestCloseWaitsForReleaseOfBackgroundRound(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		holder := s.lockKeys(firstKey)
		outage := s.network.addFilter(false, func(p *packet) bool { return p.from == s.control.id })
		holder.Rollback()
		s.sleepFor(300 * time.Millisecond)
		s.network.removeFilter(outage)
		s.requireSuccess("close", s.store.Close())
		s.store = s.control.connectClient(s.getClientConfig())
		duration := s.measureLockWait()
		s.require(duration < time.Second, "the put took %v, expected less than 1s", duration)
	})
}

// measureLockWaitAfterOutage is measureLockWait for the lock of a closed client, after an outage of api.IdleTimeout.
func (s *script) measureLockWaitAfterOutage(startOutage func() *filter) time.Duration {
	holder := s.control.connectClient(s.getClientConfig())
	_, _, err := holder.Begin(client.WithTimeout(time.Minute)).GetForUpdate(s.newContext(), firstKey)
	s.requireSuccess("lock the key", err)
	s.requireSuccess("close", holder.Close())
	outage := startOutage()
	s.sleepFor(api.IdleTimeout)
	s.network.removeFilter(outage)
	s.putValue([]byte("b"), "unlocked")
	return s.measureLockWait()
}

// Expected to fail: the lock must expire during the outage, as it does without the switch.
func TestKnownIssueOutageDuringSwitchDelaysIdleExpiry(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		duration := s.measureLockWaitAfterOutage(s.isolateNodesAfterSeal)
		s.expectKnownIssue(duration > api.IdleTimeout/2, duration)
		controlDuration := s.measureLockWaitAfterOutage(s.isolateNodes)
		s.require(controlDuration < time.Second, "without a switch the put took %v, expected less than 1s", controlDuration)
		t.Logf("the put took %v with the switch and %v without it", duration, controlDuration)
	})
}
