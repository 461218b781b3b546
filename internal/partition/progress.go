package partition

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
)

// progressMonitor lets another loop see how long a worker's log writes take, and whether
// they or the worker are stuck. It is safe for concurrent use.
type progressMonitor struct {
	turnCount atomic.Uint64

	mutex sync.Mutex
	// submitTimes holds the start of each log write that is not yet durable, in order.
	submitTimes []time.Duration
	// minLatency is that of the writes that ended since the last sample, or 0.
	minLatency    time.Duration
	lastTurnCount uint64
	// The stall counts are in samples, so that a pause of the process is not a stall.
	loopStallCount, logStallCount int
	// commitDelays holds the leaders' samples since the last call of takeCommitDelays.
	commitDelays []time.Duration
}

// sampleCommitDelay runs once per tick. It omits an idle leader, and one that a single slow follower could delay.
func (l *leader) sampleCommitDelay() {
	r, view := l.replica, l.worker.view
	age, lastIndex := l.proposals.GetSubmittedAge(), r.log.GetLastIndex()
	isIdle := age == 0 && lastIndex == l.sampledIndex
	if l.sampledIndex = lastIndex; isIdle {
		return
	}
	fastCount, roundTrip := 0, time.Duration(0)
	for _, id := range r.descriptor.Voters {
		if id == l.worker.nodeID || view[id].IsHealthy() && !view[id].IsDegraded && !r.lagging.Contains(id) {
			fastCount, roundTrip = fastCount+1, max(roundTrip, view[l.worker.nodeID].Timings.GetLastingRoundTrip(id))
		}
	}
	if m := &l.worker.progress; 2*(fastCount-1) > len(r.descriptor.Voters) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.commitDelays = append(m.commitDelays, max(age-roundTrip, 1))
	}
}

// takeCommitDelays appends the samples since its previous call to delays.
func (m *progressMonitor) takeCommitDelays(delays []time.Duration) []time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delays, m.commitDelays = append(delays, m.commitDelays...), m.commitDelays[:0]
	return delays
}

func (m *progressMonitor) recordSubmission(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.submitTimes = append(m.submitTimes, now)
}

func (m *progressMonitor) recordSync(now time.Duration) (latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latency = max(now-m.submitTimes[0], 1)
	m.minLatency, m.submitTimes = getLowerLatency(m.minLatency, latency), m.submitTimes[1:]
	return latency
}

// getLowerLatency returns the lower of two latencies, of which 0 is unknown.
func getLowerLatency(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// takeSample returns the latency of the writes since the previous call, the age of the
// oldest unfinished write, and for how many consecutive calls work has made no progress.
func (m *progressMonitor) takeSample(hasBacklog bool, now time.Duration) (latency, age time.Duration, stallCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	turnCount := m.turnCount.Load()
	if m.loopStallCount++; !hasBacklog || turnCount != m.lastTurnCount {
		m.loopStallCount = 0
	}
	if m.logStallCount++; len(m.submitTimes) == 0 || m.minLatency != 0 {
		m.logStallCount = 0
	}
	if len(m.submitTimes) > 0 {
		age = max(now-m.submitTimes[0], 0)
	}
	latency, m.minLatency, m.lastTurnCount = m.minLatency, 0, turnCount
	return latency, age, max(m.loopStallCount, m.logStallCount)
}

// SampleProgress must be called once per liveness.PingInterval.
func (s *ReplicaStore) SampleProgress() (progress liveness.Progress) {
	var maxAge time.Duration
	var commitDelays []time.Duration
	for _, w := range s.workers {
		latency, age, stallCount := w.progress.takeSample(w.loop.GetBacklog() > 0, w.loop.ReadClock())
		progress.LogLatency, maxAge = getLowerLatency(progress.LogLatency, latency), max(maxAge, age)
		commitDelays = w.progress.takeCommitDelays(commitDelays)
		progress.QueueDelay = max(progress.QueueDelay, w.loop.GetClassDelay(eventloop.ClassUrgent), w.loop.GetClassDelay(eventloop.ClassStarted))
		progress.StallDuration = max(progress.StallDuration, time.Duration(stallCount)*liveness.PingInterval)
	}
	// The age of a record that was submitted since the last sample would make a slow log seem fast.
	if progress.LogLatency == 0 && maxAge >= liveness.PingInterval {
		progress.LogLatency = maxAge
	}
	// The median ignores a few partitions with large commits.
	progress.CommitDelay, progress.HasLeaders = liveness.GetLowerMedian(commitDelays), s.GetLeaderCount() > 0
	progress.IsPreempting = s.IsPreempting()
	progress.ReadStallDuration = time.Duration(s.Engine.SampleReadStall()) * liveness.PingInterval
	return progress
}
