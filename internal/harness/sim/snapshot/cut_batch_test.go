package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestConcurrentWideSnapshotsDelayPaymentsBriefly(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.CPUSlowdown = 10
	for index := range 200 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%03d", index))
	}
	for name, rangeCount := range map[string]int{"one range": 1, "different ranges": 32} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
				const snapshotCount = 32
				openCount := 0
				for index := range snapshotCount {
					s.Control.StartTask(func() error {
						snapshot, err := s.Store.OpenSnapshot(s.NewContext(), []byte{byte(index % rangeCount)}, nil)
						s.RequireSuccess("open a snapshot", err)
						snapshot.Close()
						openCount++
						return nil
					})
				}
				for payer := s.Control.ConnectClient(s.GetClientConfig()); openCount < snapshotCount; {
					s.RequireMaxDuration("a payment", time.Second, func() {
						s.RequireSuccess("pay", payer.Apply(s.NewContext(), client.Add(sim.FirstKey, -1), client.Add(sim.SecondKey, 1)))
					})
				}
			})
		})
	}
}
