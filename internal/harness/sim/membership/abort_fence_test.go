package membership

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestClientWithClockBehindAbortFenceDeletes(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.FencedAbortCount = 1
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "1")
		s.SetDisksFull(true, false, 1, 2, 3)
		waitUntilWritesAreRefused(s)
		for range 2 {
			requireDiskFull(s, "a detached commit", s.Store.CommitDetached(s.NewContext(), s.BeginAtFirstKey(), client.Add(sim.FirstKey, 1)))
		}
		host := s.AddHost()
		host.ClockOffset = -time.Hour
		s.RequireSuccess("delete", s.WaitForTask("the delete", host.StartTask(func() error {
			return host.ConnectClient(s.GetClientConfig()).Delete(host.NewTimeoutContext(time.Second), sim.FirstKey)
		})))
		s.RequireValue(s.Store, sim.FirstKey, "")
	})
}

func TestClientBehindAbortFenceCommitsAfterShortage(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.FencedAbortCount = 1
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		host := s.AddHost()
		host.ClockOffset = -time.Hour
		var store *client.Client
		connectClient := func() error {
			store = host.ConnectClient(s.GetClientConfig())
			return nil
		}
		runPayment := func() error {
			_, token, err := store.BeginDetached(host.NewTimeoutContext(time.Second), sim.FirstKey, nil)
			if err != nil {
				return err
			}
			return store.CommitDetached(host.NewTimeoutContext(time.Second), token, client.Add(sim.FirstKey, -1), client.Add(sim.SecondKey, 1))
		}
		s.RequireSuccess("connect", s.WaitForTask("the connection", host.StartTask(connectClient)))
		s.SetDisksFull(true, false, 1, 2, 3)
		waitUntilWritesAreRefused(s)
		for range 2 {
			requireDiskFull(s, "a detached commit", s.Store.CommitDetached(s.NewContext(), s.BeginAtFirstKey(), client.Add(sim.FirstKey, 1)))
		}
		s.SetDisksFull(false, false, 1, 2, 3)
		s.WaitUntil("writes resume", func() error {
			return s.Store.Apply(s.NewContext(), client.Add(sim.FirstKey, 1), client.Add(sim.SecondKey, 1))
		})

		err := s.WaitForTask("the first payment", host.StartTask(runPayment))
		s.Require(err == nil || client.IsRetryable(err), "the first payment returned %v, expected at most a retryable error", err)
		s.RequireSuccess("the second payment", s.WaitForTask("the second payment", host.StartTask(runPayment)))
		s.RequireSuccess("connect", s.WaitForTask("the connection", host.StartTask(connectClient)))
		s.RequireSuccess("the payment of a new client", s.WaitForTask("the payment of a new client", host.StartTask(runPayment)))
	})
}
