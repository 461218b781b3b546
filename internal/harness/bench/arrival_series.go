package bench

import (
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

const (
	// A cluster has recovered from an overload once no arrival of a recoveryWindow fails,
	// and 99% of them commit within recoveredLatency.
	recoveryWindow   = 500 * time.Millisecond
	recoveredLatency = 100 * time.Millisecond
	// arrivalPeriod is the resolution of the recovery time.
	arrivalPeriod = 50 * time.Millisecond
)

// arrivalSeries counts payments by their time of arrival, so that a slow one counts
// against the time at which it was offered. recordSample is safe for concurrent use.
type arrivalSeries struct {
	startTime time.Time
	periods   []arrivalCounts
}

type arrivalCounts struct{ total, slow, failed, goodput atomic.Int64 }

func newArrivalSeries(startTime time.Time, duration time.Duration) *arrivalSeries {
	return &arrivalSeries{startTime, make([]arrivalCounts, duration/arrivalPeriod)}
}

func (s *arrivalSeries) recordSample(sample workload.Sample) {
	index := int(sample.ArrivalTime.Sub(s.startTime) / arrivalPeriod)
	if index >= len(s.periods) {
		return
	}
	counts := &s.periods[index]
	if counts.total.Add(1); sample.Err != nil {
		counts.failed.Add(1)
	} else if sample.Latency > recoveredLatency {
		counts.slow.Add(1)
	}
	if sample.Err == nil && sample.Latency <= goodputDeadline {
		counts.goodput.Add(1)
	}
}

// listGoodputShares returns the share of each second's arrivals that were goodput. All payments
// must have ended.
func (s *arrivalSeries) listGoodputShares() (shares []float64) {
	const periodCount = int(time.Second / arrivalPeriod)
	for first := 0; first+periodCount <= len(s.periods); first += periodCount {
		var total, goodput int64
		for index := first; index < first+periodCount; index++ {
			total, goodput = total+s.periods[index].total.Load(), goodput+s.periods[index].goodput.Load()
		}
		shares = append(shares, roundFigure(float64(goodput)/float64(max(total, 1))))
	}
	return shares
}

// findRecoveryTime returns the start of the first window that has recovered. All payments
// must have ended.
func (s *arrivalSeries) findRecoveryTime() (recoveryTime time.Duration, isRecovered bool) {
	const periodCount = int(recoveryWindow / arrivalPeriod)
	for first := 0; first+periodCount <= len(s.periods); first++ {
		var total, slow, failed int64
		for index := range periodCount {
			counts := &s.periods[first+index]
			total, slow, failed = total+counts.total.Load(), slow+counts.slow.Load(), failed+counts.failed.Load()
		}
		if total > 0 && failed == 0 && 100*slow <= total {
			return time.Duration(first) * arrivalPeriod, true
		}
	}
	return 0, false
}
