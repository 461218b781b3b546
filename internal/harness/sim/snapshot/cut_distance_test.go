package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestConcurrentSnapshotsOpenOnDistantNodes(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NetworkLatency, config.SplitKeys = 30*time.Millisecond, []string{"b", "c", "d", "e", "f", "g", "h", "i"}
	for name, rangeCount := range map[string]int{"one range": 1, "different ranges": 6} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
				const paymentCount, paymentsPerSnapshot, timeout = 1500, 5, 6 * time.Second
				payer := s.Control.ConnectClient(s.GetClientConfig())
				drawKey := func() []byte { return fmt.Appendf(nil, "%c/%d", 'a'+s.DrawInt(0, 8), s.DrawInt(0, 999)) }
				var tasks []*sim.Future
				for index := range paymentCount {
					tasks = append(tasks, s.Control.StartTask(func() error {
						return payer.Apply(s.Control.NewTimeoutContext(timeout), client.Add(drawKey(), -1), client.Add(drawKey(), 1))
					}))
					if offset := byte(index / paymentsPerSnapshot % rangeCount); index%paymentsPerSnapshot == 0 {
						tasks = append(tasks, s.Control.StartTask(func() error {
							snapshot, err := s.Store.OpenSnapshot(s.Control.NewTimeoutContext(timeout), []byte{'a' + offset}, []byte{'e' + offset})
							if err == nil {
								snapshot.Close()
							}
							return err
						}))
					}
					s.SleepFor(8 * time.Millisecond)
				}
				s.WaitForAll("a payment or snapshot", tasks)
			})
		})
	}
}
