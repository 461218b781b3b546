package bench

import (
	"context"
	"sort"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// Phase describes the payments that arrived in one period, and the nodes' processes.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	PaymentFigures
	// P99Ratio divides the 99th percentile by that of the control phase, if there is one.
	P99Ratio    float64 `json:"p99_ratio,omitempty"`
	ServerCores float64 `json:"server_cores"`
	// MemoryByNode holds peak resident sets, and ExtraMemoryByNode their growth in the
	// phase, without caches. The latter omits processes that started in it.
	MemoryByNode      map[uint64]float64 `json:"memory_mb_by_node"`
	ExtraMemoryByNode map[uint64]float64 `json:"extra_memory_mb_by_node"`
}

// timeline divides a run into consecutive phases. A payment belongs to the phase in
// which it arrived, however late it ends. It is safe for concurrent use.
type timeline struct {
	harness *Harness
	caches  *cacheMonitor
	// Both are called by finishTimeline.
	stopSampling, stopCacheMonitor func()

	mutex  sync.RWMutex
	phases []*phaseRecord
	// control is nil without a control phase.
	control *phaseRecord
}

// phaseRecord accumulates the figures of phase, which finish fills in.
type phaseRecord struct {
	phase    *Phase
	payments *recorder
	usage    *usageRecord
}

// startTimeline requires local nodes. Payments before the first phase are not recorded.
func (h *Harness) startTimeline(ctx context.Context) *timeline {
	t := &timeline{harness: h}
	t.caches, t.stopCacheMonitor = h.startCacheMonitor(ctx)
	t.stopSampling = h.startTask(ctx, func(ctx context.Context) {
		for wait.Sleep(ctx, memorySampleInterval) == nil {
			usage := h.readProcessUsage(t.caches)
			t.mutex.Lock()
			t.recordUsage(usage)
			t.mutex.Unlock()
		}
	})
	return t
}

func (t *timeline) recordUsage(usage clusterUsage) {
	if len(t.phases) > 0 {
		t.phases[len(t.phases)-1].usage.recordUsage(usage)
	}
}

// startPhase ends the current phase. The result is valid after finishTimeline.
func (t *timeline) startPhase(name string) *Phase { return t.appendRecord(name).phase }

func (t *timeline) appendRecord(name string) *phaseRecord {
	usage := t.harness.readProcessUsage(t.caches)
	record := &phaseRecord{phase: &Phase{Name: name}, payments: newRecorder(), usage: newUsageRecord(usage)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordUsage(usage)
	t.phases = append(t.phases, record)
	return record
}

// runControl records the phase to which all others are compared. It returns nil if
// duration is 0.
func (t *timeline) runControl(ctx context.Context, duration time.Duration) (*Phase, error) {
	if duration == 0 {
		return nil, nil
	}
	t.harness.logProgress("running the control phase for %v", duration)
	t.control = t.appendRecord("control")
	return t.control.phase, wait.Sleep(ctx, duration)
}

func (t *timeline) recordSample(sample workload.Sample) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	count := sort.Search(len(t.phases), func(index int) bool { return t.phases[index].payments.startTime.After(sample.ArrivalTime) })
	if count > 0 {
		t.phases[count-1].payments.recordSample(sample)
	}
}

// finishTimeline stops load and fills in all phases. It returns the figures of load.
func (t *timeline) finishTimeline(load *paymentLoad) PaymentFigures {
	t.appendRecord("end")
	total := load.stopPayments()
	t.stopSampling()
	t.stopCacheMonitor()
	for index, record := range t.phases[:len(t.phases)-1] {
		endTime, phase := t.phases[index+1].payments.startTime, record.phase
		duration := endTime.Sub(record.payments.startTime)
		phase.Seconds, phase.PaymentFigures = roundFigure(duration.Seconds()), record.payments.getFiguresUntil(endTime)
		phase.P99Ratio = t.getP99Ratio(phase.Latency)
		phase.ServerCores = roundFigure(record.usage.cpuSeconds / duration.Seconds())
		phase.MemoryByNode, phase.ExtraMemoryByNode = record.usage.getMegabytes()
	}
	return total
}

// getP99Ratio returns 0 without a control.
func (t *timeline) getP99Ratio(latency workload.LatencySummary) float64 {
	if t.control == nil || t.control.phase.Latency.P99 == 0 {
		return 0
	}
	return roundFigure(latency.P99 / t.control.phase.Latency.P99)
}

// summarizeAfterControl returns the latency of all phases but the control.
func (t *timeline) summarizeAfterControl() workload.LatencySummary {
	latency := workload.NewHistogram()
	for _, record := range t.phases {
		if record != t.control {
			latency.MergeSamples(record.payments.latency)
		}
	}
	return latency.GetSummary()
}

// getExtraMegabytes returns the largest growth of a node above its size at the start
// of the first phase, without caches. It is valid after finishTimeline.
func (t *timeline) getExtraMegabytes() (growth float64) {
	for _, record := range t.phases {
		for nodeID, peak := range record.usage.uncachedPeakBytes {
			growth = max(growth, roundFigure(convertToMegabytes(peak)-convertToMegabytes(t.phases[0].usage.first[nodeID].getUncachedBytes())))
		}
	}
	return growth
}
