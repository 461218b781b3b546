package sim

import (
	"fmt"
	"testing"
	"time"
)

// measureWriteRate returns the commits per second of workerCount closed loops on partition 1.
func (s *script) measureWriteRate(workerCount int, duration time.Duration) float64 {
	commitCount, endTime := 0, s.now+duration
	var workers []*future
	for index := range workerCount {
		workers = append(workers, s.control.startTask(func() (err error) {
			for err == nil && s.now < endTime {
				if err = s.store.Put(s.newContext(), fmt.Appendf(nil, "a%d", index), []byte("value")); s.now < endTime {
					commitCount++
				}
			}
			return err
		}))
	}
	for _, worker := range workers {
		s.requireSuccess("run a worker", s.waitForTask("a worker", worker))
	}
	return float64(commitCount) / duration.Seconds()
}

func TestSaturatedRateIsInverseToCPUCost(t *testing.T) {
	const workerCount, slowdown, duration = 400, 15, 300 * time.Millisecond
	runScript(t, newScriptConfig(), func(s *script) {
		var rates []float64
		for _, factor := range []int{slowdown, 2 * slowdown} {
			for _, m := range s.machines {
				m.cpuSlowdown = factor
			}
			// The window of permits first grows to the loop's rate.
			s.measureWriteRate(workerCount, duration/2)
			rates = append(rates, s.measureWriteRate(workerCount, duration))
		}
		t.Logf("commits per second: %v", rates)
		ratio := rates[0] / rates[1]
		s.require(ratio > 1.6 && ratio < 2.4, "rates are %v at CPU slowdowns of %d and %d, expected a ratio of about 2", rates, slowdown, 2*slowdown)
	})
}
