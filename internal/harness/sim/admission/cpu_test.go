package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// measureWriteRate returns the commits per second of workerCount closed loops on partition 1.
func measureWriteRate(s *sim.Script, workerCount int, duration time.Duration) float64 {
	commitCount, endTime := 0, s.Now+duration
	var workers []*sim.Future
	for index := range workerCount {
		workers = append(workers, s.Control.StartTask(func() (err error) {
			for err == nil && s.Now < endTime {
				if err = s.Store.Put(s.NewContext(), fmt.Appendf(nil, "a%d", index), []byte("value")); s.Now < endTime {
					commitCount++
				}
			}
			return err
		}))
	}
	for _, worker := range workers {
		s.RequireSuccess("run a worker", s.WaitForTask("a worker", worker))
	}
	return float64(commitCount) / duration.Seconds()
}

func TestSaturatedRateIsInverseToCPUCost(t *testing.T) {
	t.Parallel()
	const workerCount, slowdown, duration = 400, 15, 300 * time.Millisecond
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		var rates []float64
		for _, factor := range []int{slowdown, 2 * slowdown} {
			for _, m := range s.Machines {
				m.CPUSlowdown = factor
			}
			// The window of permits first grows to the loop's rate.
			measureWriteRate(s, workerCount, duration/2)
			rates = append(rates, measureWriteRate(s, workerCount, duration))
		}
		t.Logf("commits per second: %v", rates)
		ratio := rates[0] / rates[1]
		s.Require(ratio > 1.6 && ratio < 2.4, "rates are %v at CPU slowdowns of %d and %d, expected a ratio of about 2", rates, slowdown, 2*slowdown)
	})
}
