package bench

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func TestPaymentBelongsToPhaseOfItsArrival(t *testing.T) {
	phases := (&Harness{progress: io.Discard}).startTimeline(t.Context())
	control, err := phases.runControl(t.Context(), time.Millisecond)
	require.NoError(t, err)
	arrivalTime := time.Now()
	time.Sleep(time.Millisecond)
	fault := phases.startPhase("fault")
	phases.recordSample(workload.Sample{ArrivalTime: arrivalTime, Latency: 100 * time.Microsecond})
	phases.recordSample(workload.Sample{ArrivalTime: time.Now(), Latency: 300 * time.Microsecond})
	phases.recordSample(workload.Sample{ArrivalTime: arrivalTime.Add(-time.Hour), Latency: time.Hour})
	phases.finishTimeline(&paymentLoad{total: newRecorder(), stopRunner: func() {}})

	require.Equal(t, 0.1, control.Latency.Max)
	require.Equal(t, 3.0, fault.P99Ratio)
	require.Equal(t, fault.Latency, phases.summarizeAfterControl())
}

func TestCountsAreSummedAcrossRestarts(t *testing.T) {
	snapshots := &snapshotCounter{countByPID: map[int]uint64{10: 2}}
	snapshots.recordCount(10, 5)
	snapshots.recordCount(11, 1)
	snapshots.recordCount(11, 4)
	require.EqualValues(t, 3+4, snapshots.total)

	usage := newUsageRecord(clusterUsage{1: {pid: 10, cpuSeconds: 50, residentBytes: 100e6}})
	usage.recordUsage(clusterUsage{1: {pid: 10, cpuSeconds: 52, residentBytes: 130e6}})
	usage.recordUsage(clusterUsage{})
	usage.recordUsage(clusterUsage{1: {pid: 11, cpuSeconds: 1, residentBytes: 200e6}})
	peak, growth := usage.getMegabytes()
	require.Equal(t, 3.0, usage.cpuSeconds)
	require.Equal(t, map[uint64]float64{1: 200}, peak)
	require.Equal(t, map[uint64]float64{1: 30}, growth)
}

func TestMemoryGrowthExcludesCaches(t *testing.T) {
	usage := newUsageRecord(clusterUsage{1: {pid: 10, residentBytes: 100e6, cacheBytes: 40e6}})
	usage.recordUsage(clusterUsage{1: {pid: 10, residentBytes: 500e6, cacheBytes: 430e6}})
	peak, growth := usage.getMegabytes()
	require.Equal(t, map[uint64]float64{1: 500}, peak)
	require.Equal(t, map[uint64]float64{1: 10}, growth)
}
