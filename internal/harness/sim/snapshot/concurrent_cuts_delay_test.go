package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Expected to fail: without a fault, no payment may wait for as long as the timeout of a hold, 100 ms plus 16 round trips.
func TestKnownIssueConcurrentSnapshotsOnDistantNodesDelayPayments(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NetworkLatency, config.SplitKeys = 30*time.Millisecond, []string{"b", "c", "d", "e", "f", "g", "h", "i"}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		const paymentCount, paymentsPerSnapshot, rangeCount = 1500, 5, 6
		drawKey := func() []byte { return fmt.Appendf(nil, "%c/%d", 'a'+s.DrawInt(0, 8), s.DrawInt(0, 999)) }
		var tasks []*sim.Future
		var maxLatency time.Duration
		for index := range paymentCount {
			tasks = append(tasks, s.Control.StartTask(func() error {
				startTime := s.Now
				defer func() { maxLatency = max(maxLatency, s.Now-startTime) }()
				return s.Store.Apply(s.NewContext(), client.Add(drawKey(), -1), client.Add(drawKey(), 1))
			}))
			if offset := byte(index / paymentsPerSnapshot % rangeCount); index%paymentsPerSnapshot == 0 {
				tasks = append(tasks, s.Control.StartTask(func() error {
					snapshot, err := s.Store.OpenSnapshot(s.NewContext(), []byte{'a' + offset}, []byte{'e' + offset})
					if err == nil {
						snapshot.Close()
					}
					return err
				}))
			}
			s.SleepFor(8 * time.Millisecond)
		}
		s.WaitForAll("a payment or snapshot", tasks)
		s.ExpectKnownIssue(maxLatency > 100*time.Millisecond+16*2*config.NetworkLatency, maxLatency)
	})
}
