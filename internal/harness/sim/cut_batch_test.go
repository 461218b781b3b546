package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func TestConcurrentWideSnapshotsDelayPaymentsBriefly(t *testing.T) {
	config := newScriptConfig()
	config.cpuSlowdown = 10
	for index := range 200 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%03d", index))
	}
	for name, rangeCount := range map[string]int{"one range": 1, "different ranges": 32} {
		t.Run(name, func(t *testing.T) {
			runScriptSeeds(t, config, 1, func(s *script) {
				const snapshotCount = 32
				openCount := 0
				for index := range snapshotCount {
					s.control.startTask(func() error {
						snapshot, err := s.store.OpenSnapshot(s.newContext(), []byte{byte(index % rangeCount)}, nil)
						s.requireSuccess("open a snapshot", err)
						snapshot.Close()
						openCount++
						return nil
					})
				}
				for payer := s.control.connectClient(s.getClientConfig()); openCount < snapshotCount; {
					s.requireMaxDuration("a payment", time.Second, func() {
						s.requireSuccess("pay", payer.Apply(s.newContext(), client.Add(firstKey, -1), client.Add(secondKey, 1)))
					})
				}
			})
		})
	}
}
