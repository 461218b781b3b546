package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// Expected to fail: without a fault, no payment may wait for as long as the timeout of a hold, 100 ms plus 16 round trips.
func TestKnownIssueConcurrentSnapshotsOnDistantNodesDelayPayments(t *testing.T) {
	config := newScriptConfig()
	config.networkLatency, config.splitKeys = 30*time.Millisecond, []string{"b", "c", "d", "e", "f", "g", "h", "i"}
	runScriptSeeds(t, config, 1, func(s *script) {
		const paymentCount, paymentsPerSnapshot, rangeCount = 1500, 5, 6
		drawKey := func() []byte { return fmt.Appendf(nil, "%c/%d", 'a'+s.drawInt(0, 8), s.drawInt(0, 999)) }
		var tasks []*future
		var maxLatency time.Duration
		for index := range paymentCount {
			tasks = append(tasks, s.control.startTask(func() error {
				startTime := s.now
				defer func() { maxLatency = max(maxLatency, s.now-startTime) }()
				return s.store.Apply(s.newContext(), client.Add(drawKey(), -1), client.Add(drawKey(), 1))
			}))
			if offset := byte(index / paymentsPerSnapshot % rangeCount); index%paymentsPerSnapshot == 0 {
				tasks = append(tasks, s.control.startTask(func() error {
					snapshot, err := s.store.OpenSnapshot(s.newContext(), []byte{'a' + offset}, []byte{'e' + offset})
					if err == nil {
						snapshot.Close()
					}
					return err
				}))
			}
			s.sleepFor(8 * time.Millisecond)
		}
		s.waitForAll("a payment or snapshot", tasks)
		s.expectKnownIssue(maxLatency > 100*time.Millisecond+16*2*config.networkLatency, maxLatency)
	})
}
