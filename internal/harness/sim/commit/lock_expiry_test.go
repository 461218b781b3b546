package commit

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// measureLockWait returns the duration of a put of FirstKey.
func measureLockWait(s *sim.Script) time.Duration {
	startTime := s.Now
	s.RequireSuccess("put", s.Store.Run(s.NewContext(), func(txn *client.Txn) error { return txn.Put(s.NewContext(), sim.FirstKey, nil) }))
	return s.Now - startTime
}

func TestCloseRepeatsLostRollback(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		holder, finishes := s.LockKeys(sim.FirstKey), s.DropFinishes()
		holder.Rollback()
		s.RequireSuccess("close", s.Store.Close())
		s.SleepFor(100 * time.Millisecond)
		s.Network.RemoveFilter(finishes)
		s.Store = s.Control.ConnectClient(s.GetClientConfig())
		duration := measureLockWait(s)
		s.Require(duration < time.Second, "the put took %v, expected less than 1s", duration)
	})
}

func TestOutageAfterSealDoesNotExtendTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 8 * time.Second
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		_, token, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil, client.WithTimeout(timeout))
		s.RequireSuccess("begin", err)
		_, _, err = s.Store.ExecuteDetached(s.NewContext(), token, sim.NewPutsStatement("abandoned", sim.FirstKey))
		s.RequireSuccess("execute", err)
		outage := isolateNodesAfterSeal(s)
		// Only the target has imported the handoff, and started its timers.
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.SleepFor(timeout)
		s.Network.RemoveFilter(outage)
		s.PutValue([]byte("b"), "unlocked")
		duration := measureLockWait(s)
		s.Require(duration < time.Second, "the put took %v, expected less than 1s", duration)
	})
}

func TestCloseWaitsForReleaseOfBackgroundRound(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		holder := s.LockKeys(sim.FirstKey)
		outage := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.From == s.Control.ID })
		holder.Rollback()
		s.SleepFor(300 * time.Millisecond)
		s.Network.RemoveFilter(outage)
		s.RequireSuccess("close", s.Store.Close())
		s.Store = s.Control.ConnectClient(s.GetClientConfig())
		duration := measureLockWait(s)
		s.Require(duration < time.Second, "the put took %v, expected less than 1s", duration)
	})
}

// measureLockWaitAfterOutage is measureLockWait for the lock of a closed client, after an outage of api.IdleTimeout.
func measureLockWaitAfterOutage(s *sim.Script, startOutage func() *sim.Filter) time.Duration {
	holder := s.Control.ConnectClient(s.GetClientConfig())
	_, _, err := holder.Begin(client.WithTimeout(time.Minute)).GetForUpdate(s.NewContext(), sim.FirstKey)
	s.RequireSuccess("lock the key", err)
	s.RequireSuccess("close", holder.Close())
	outage := startOutage()
	s.SleepFor(api.IdleTimeout)
	s.Network.RemoveFilter(outage)
	s.PutValue([]byte("b"), "unlocked")
	return measureLockWait(s)
}

func TestOutageDuringSwitchDelaysExpiryByAtMostOneLease(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		duration := measureLockWaitAfterOutage(s, func() *sim.Filter { return isolateNodesAfterSeal(s) })
		s.Require(duration < sim.MaxRollbackDelay, "the put took %v, expected less than %v", duration, sim.MaxRollbackDelay)
		controlDuration := measureLockWaitAfterOutage(s, func() *sim.Filter { return isolateNodes(s) })
		s.Require(controlDuration < time.Second, "without a switch the put took %v, expected less than 1s", controlDuration)
		t.Logf("the put took %v with the switch and %v without it", duration, controlDuration)
	})
}
