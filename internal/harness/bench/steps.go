package bench

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// latencyClassCount classes double from 1 ms, and reach beyond every payment's timeout.
const latencyClassCount = 18

// StepSums divides the total latency of the committed payments of one latency class into consecutive steps.
type StepSums struct {
	// BelowMilliseconds is the class's bound. Its payments took at least half as long, unless it is 1.
	BelowMilliseconds int64 `json:"below_ms"`
	Count             int64 `json:"count"`
	// DriverMicroseconds precede the call of the client, and RetryMicroseconds the last attempt.
	DriverMicroseconds    int64 `json:"driver_us"`
	RetryMicroseconds     int64 `json:"retry_us"`
	StatementMicroseconds int64 `json:"statement_us"`
	CommitMicroseconds    int64 `json:"commit_us"`
}

// stepRecorder is safe for concurrent use.
type stepRecorder [latencyClassCount]struct{ count, driver, retry, statement, commit atomic.Int64 }

func (r *stepRecorder) recordSample(sample workload.Sample) {
	attempt := sample.LastAttempt
	if sample.Err != nil || attempt.CommitTime.IsZero() {
		return
	}
	class := &r[min(bits.Len64(uint64(sample.Latency.Milliseconds())), latencyClassCount-1)]
	class.count.Add(1)
	class.driver.Add(int64(sample.ArrivalDelay))
	class.retry.Add(int64(attempt.StartTime.Sub(sample.ArrivalTime) - sample.ArrivalDelay))
	class.statement.Add(int64(attempt.CommitTime.Sub(attempt.StartTime)))
	class.commit.Add(int64(sample.Latency - attempt.CommitTime.Sub(sample.ArrivalTime)))
}

// listSums omits the classes without payments.
func (r *stepRecorder) listSums() (sums []StepSums) {
	getMicroseconds := func(sum *atomic.Int64) int64 { return time.Duration(sum.Load()).Microseconds() }
	for index := range r {
		if class := &r[index]; class.count.Load() > 0 {
			sums = append(sums, StepSums{
				1 << index, class.count.Load(),
				getMicroseconds(&class.driver), getMicroseconds(&class.retry), getMicroseconds(&class.statement), getMicroseconds(&class.commit),
			})
		}
	}
	return sums
}

// addStepSums adds each element of other to the class of merged with the same bound.
func addStepSums(merged, other []StepSums) []StepSums {
	for _, addend := range other {
		index, isFound := slices.BinarySearchFunc(merged, addend, func(a, b StepSums) int { return int(a.BelowMilliseconds - b.BelowMilliseconds) })
		if !isFound {
			merged = slices.Insert(merged, index, StepSums{BelowMilliseconds: addend.BelowMilliseconds})
		}
		sum := &merged[index]
		sum.Count += addend.Count
		sum.DriverMicroseconds += addend.DriverMicroseconds
		sum.RetryMicroseconds += addend.RetryMicroseconds
		sum.StatementMicroseconds += addend.StatementMicroseconds
		sum.CommitMicroseconds += addend.CommitMicroseconds
	}
	return merged
}
