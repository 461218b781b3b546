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
