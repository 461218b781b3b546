package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// While one of three nodes is drained, the other two lead all partitions. The capacity is theirs.
func TestPaymentsStayFastDuringContinuousDrainsNearCapacity(t *testing.T) {
	const partitionCount, workerCount, loadFraction = 24, 100, 0.9
	const capacityDuration, drainCount, drainInterval, maxLatency = time.Second, 6, 800 * time.Millisecond, 250 * time.Millisecond
	config := newScriptConfig()
	config.networkLatency = 200 * time.Microsecond
	for index := range partitionCount {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%02d", index))
	}
	runScriptSeeds(t, config, 1, func(s *script) {
		startedCount := 0
		executePayment := func() error {
			key := fmt.Appendf(nil, "y%02d/%d", startedCount%partitionCount, startedCount)
			startedCount++
			return s.store.Run(s.newContext(), func(txn *client.Txn) error {
				if _, _, err := txn.GetForUpdate(s.newContext(), key); err != nil {
					return err
				}
				return txn.Put(s.newContext(), key, make([]byte, 400))
			})
		}
		var tasks []*future
		waitForTasks := func() {
			for _, task := range tasks {
				s.requireSuccess("pay", s.waitForTask("a payment", task))
			}
		}

		for index := range uint64(partitionCount) {
			s.transferLeader(index+3, 1+index%2)
		}
		for _, m := range s.machines {
			m.cpuSlowdown = stormScale
		}
		startTime := s.now
		for range workerCount {
			tasks = append(tasks, s.control.startTask(func() (err error) {
				for err == nil && s.now < startTime+capacityDuration {
					err = executePayment()
				}
				return err
			}))
		}
		waitForTasks()
		interval := time.Duration(float64(s.now-startTime) / float64(startedCount) / loadFraction)

		drains := s.control.startTask(func() error {
			for index := range uint64(drainCount) {
				nodeID := 1 + index%3
				s.requireSuccess("drain", s.admin.Drain(s.newContext(), nodeID))
				s.sleepFor(drainInterval)
				s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), nodeID))
			}
			return nil
		})
		var slowest time.Duration
		for ; !drains.isDone; s.sleepFor(interval) {
			arrivalTime := s.now
			tasks = append(tasks, s.control.startTask(func() error {
				defer func() { slowest = max(slowest, s.now-arrivalTime) }()
				return executePayment()
			}))
		}
		waitForTasks()
		t.Logf("the slowest payment took %v at %d payments/s", slowest, time.Second/interval)
		s.require(slowest <= maxLatency, "the slowest payment took %v, expected at most %v", slowest, maxLatency)
	})
}
