package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func TestConcurrentSnapshotsOpenOnDistantNodes(t *testing.T) {
	config := newScriptConfig()
	config.networkLatency, config.splitKeys = 30*time.Millisecond, []string{"b", "c", "d", "e", "f", "g", "h", "i"}
	for name, rangeCount := range map[string]int{"one range": 1, "different ranges": 6} {
		t.Run(name, func(t *testing.T) {
			runScriptSeeds(t, config, 1, func(s *script) {
				const paymentCount, paymentsPerSnapshot, timeout = 1500, 5, 6 * time.Second
				payer := s.control.connectClient(s.getClientConfig())
				drawKey := func() []byte { return fmt.Appendf(nil, "%c/%d", 'a'+s.drawInt(0, 8), s.drawInt(0, 999)) }
				var tasks []*future
				for index := range paymentCount {
					tasks = append(tasks, s.control.startTask(func() error {
						return payer.Apply(s.control.newTimeoutContext(timeout), client.Add(drawKey(), -1), client.Add(drawKey(), 1))
					}))
					if offset := byte(index / paymentsPerSnapshot % rangeCount); index%paymentsPerSnapshot == 0 {
						tasks = append(tasks, s.control.startTask(func() error {
							snapshot, err := s.store.OpenSnapshot(s.control.newTimeoutContext(timeout), []byte{'a' + offset}, []byte{'e' + offset})
							if err == nil {
								snapshot.Close()
							}
							return err
						}))
					}
					s.sleepFor(8 * time.Millisecond)
				}
				s.waitForAll("a payment or snapshot", tasks)
			})
		})
	}
}
