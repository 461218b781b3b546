package bench

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func TestStepsDivideLatencyByClass(t *testing.T) {
	arrivalTime := time.Now()
	newSample := func(latency time.Duration) workload.Sample {
		return workload.Sample{ArrivalTime: arrivalTime, ArrivalDelay: latency / 10, Latency: latency, LastAttempt: workload.Attempt{
			StartTime: arrivalTime.Add(latency * 3 / 10), CommitTime: arrivalTime.Add(latency * 6 / 10),
		}}
	}
	var first, second stepRecorder
	first.recordSample(newSample(100 * time.Millisecond))
	second.recordSample(newSample(70 * time.Millisecond))
	second.recordSample(newSample(3 * time.Millisecond))
	failed := newSample(time.Second)
	failed.Err = errors.New("aborted")
	second.recordSample(failed)

	require.Equal(t, []StepSums{{4, 1, 300, 600, 900, 1200}, {128, 2, 17_000, 34_000, 51_000, 68_000}},
		addStepSums(first.listSums(), second.listSums()))
}
