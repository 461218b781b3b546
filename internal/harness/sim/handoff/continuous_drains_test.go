package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// While one of three nodes is drained, the other two lead all partitions. The capacity is theirs.
func TestPaymentsStayFastDuringContinuousDrainsNearCapacity(t *testing.T) {
	t.Parallel()
	const partitionCount, workerCount, loadFraction = 24, 100, 0.9
	const capacityDuration, drainCount, drainInterval, maxLatency = time.Second, 6, 800 * time.Millisecond, 250 * time.Millisecond
	config := sim.NewScriptConfig()
	config.NetworkLatency = 200 * time.Microsecond
	for index := range partitionCount {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%02d", index))
	}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		startedCount := 0
		executePayment := func() error {
			key := fmt.Appendf(nil, "y%02d/%d", startedCount%partitionCount, startedCount)
			startedCount++
			return s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
				if _, _, err := txn.GetForUpdate(s.NewContext(), key); err != nil {
					return err
				}
				return txn.Put(s.NewContext(), key, make([]byte, 400))
			})
		}
		var tasks []*sim.Future
		waitForTasks := func() {
			for _, task := range tasks {
				s.RequireSuccess("pay", s.WaitForTask("a payment", task))
			}
		}

		for index := range uint64(partitionCount) {
			s.TransferLeader(index+3, 1+index%2)
		}
		for _, m := range s.Machines {
			m.CPUSlowdown = stormScale
		}
		startTime := s.Now
		for range workerCount {
			tasks = append(tasks, s.Control.StartTask(func() (err error) {
				for err == nil && s.Now < startTime+capacityDuration {
					err = executePayment()
				}
				return err
			}))
		}
		waitForTasks()
		interval := time.Duration(float64(s.Now-startTime) / float64(startedCount) / loadFraction)

		drains := s.Control.StartTask(func() error {
			for index := range uint64(drainCount) {
				nodeID := 1 + index%3
				s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), nodeID))
				s.SleepFor(drainInterval)
				s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), nodeID))
			}
			return nil
		})
		var slowest time.Duration
		for ; !drains.IsDone; s.SleepFor(interval) {
			arrivalTime := s.Now
			tasks = append(tasks, s.Control.StartTask(func() error {
				defer func() { slowest = max(slowest, s.Now-arrivalTime) }()
				return executePayment()
			}))
		}
		waitForTasks()
		t.Logf("the slowest payment took %v at %d payments/s", slowest, time.Second/interval)
		s.Require(slowest <= maxLatency, "the slowest payment took %v, expected at most %v", slowest, maxLatency)
	})
}
