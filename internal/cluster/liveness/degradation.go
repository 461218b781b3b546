package liveness

import (
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// A node compares its own latencies with those that its peers report, and announces
// the verdict in its pings. See journal/degraded-nodes.md.

const (
	// windowLength is the number of consecutive samples, one per tick, that must be slow.
	windowLength = 4
	// sampleLifetime is how long a window without new samples describes the node.
	sampleLifetime = 2 * time.Second
	// slowFactor is the ratio to the median latency above which a node is slow.
	slowFactor = 4
	// minSlowLatency is the latency up to which no node is slow, whatever that ratio.
	minSlowLatency = 20 * time.Millisecond
	// minComparedCount is the least number of nodes of which one can be a minority.
	minComparedCount = 3
	// recoveryDuration is how long a node stays degraded after it was last slow.
	recoveryDuration = 5 * time.Second
	// minStallDuration and maxStallDuration bound the time without progress that is a
	// stall. Between them, it grows with the median latency of the logs.
	minStallDuration = 500 * time.Millisecond
	maxStallDuration = 3 * time.Second
)

// Progress is what a node has observed of its log and its loops since the previous tick.
type Progress struct {
	// LogLatency is the shortest time that a record took to become durable. If none did,
	// it is the age of a record that has waited since the previous tick, or 0.
	LogLatency time.Duration
	// StallDuration is how long a loop or the log has had work without completing any.
	StallDuration time.Duration
	// QueueDelay is the age of the oldest message or request that a loop has not finished.
	QueueDelay time.Duration
	// CommitDelay is how long the entries of a typical leader have been waiting for their commit, beyond
	// a round trip. It is 0 if no leader has proposed any.
	CommitDelay time.Duration
	// ReadStallDuration is the age of the oldest unfinished read of the disk.
	ReadStallDuration time.Duration
	HasLeaders        bool
	// IsPreempting is set while the handoffs of an overloaded loop preempt its requests.
	IsPreempting bool
}

// latencyWindow holds the latest samples. A node's lowest is compared with its peers'
// highest, so neither an outlier nor a change that reaches all nodes makes it slow.
type latencyWindow struct {
	samples  [windowLength]time.Duration
	count    int
	lastTime time.Duration
	// peak outlasts the window until peakEndTime. When a common slowness ends, a peer's
	// last slow write can end that much later than this node's.
	peak, peakEndTime time.Duration
	// laterPeak is the sample that lasts longest, and succeeds peak.
	laterPeak, laterPeakEndTime time.Duration
}

// addSample takes 0 for a tick without a measurement.
func (w *latencyWindow) addSample(latency, now time.Duration) {
	w.updatePeak(latency, now)
	if latency > 0 {
		w.samples[w.count%windowLength], w.lastTime = latency, now
		w.count++
	} else if now-w.lastTime > sampleLifetime {
		*w = latencyWindow{}
	}
}

func (w *latencyWindow) updatePeak(latency, now time.Duration) {
	if endTime := now + min(2*latency, sampleLifetime); endTime >= w.laterPeakEndTime {
		w.laterPeak, w.laterPeakEndTime = latency, endTime
	}
	if w.laterPeak >= w.peak || now >= w.peakEndTime {
		w.peak, w.peakEndTime = w.laterPeak, w.laterPeakEndTime
	}
}

// getLowest returns 0 until the window is full.
func (w *latencyWindow) getLowest() time.Duration { return slices.Min(w.samples[:]) }

func (w *latencyWindow) getHighest() time.Duration { return max(slices.Max(w.samples[:]), w.peak) }

// getBaseline returns the upper median of a node's own latency and its peers' known
// ones, or 0 if they are too few. Fewer than half of the nodes exceed it.
func (w *latencyWindow) getBaseline(peerLatencies []time.Duration) time.Duration {
	latencies := slices.DeleteFunc(append(peerLatencies, w.getHighest()), func(latency time.Duration) bool { return latency <= 0 })
	if len(latencies) < minComparedCount {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// isSlow reports whether the window far exceeds baseline, and also excused, which is a
// latency with another known cause.
func (w *latencyWindow) isSlow(baseline, excused time.Duration) bool {
	return baseline > 0 && w.getLowest() > max(minSlowLatency, slowFactor*max(baseline, excused))
}

// GetLowerMedian sorts latencies, and returns 0 if there are none.
func GetLowerMedian(latencies []time.Duration) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}

// selfMonitor is the state from which a node judges itself.
type selfMonitor struct {
	log, link latencyWindow
	cpu       cpuMonitor
	commits   commitMonitor
	// scheduling holds the delays of the ticks, and queueing those of the loops' input. They
	// lengthen the other measurements, without a fault of the disk or the network.
	scheduling, queueing latencyWindow
	readHold             recurrenceHold
	degradation          string
	recoveryTime         time.Duration
	// hasLeaders is the latest Progress.HasLeaders.
	hasLeaders bool
}

// GetDegradation describes why this node is degraded, or returns "".
func (d *Detector) GetDegradation() string { return d.monitor.degradation }

// GetLogLatency returns a time that all recent log writes have needed, or 0 if there were too
// few or a lack of processor time explains it.
func (d *Detector) GetLogLatency() time.Duration {
	if latency := d.monitor.log.getLowest(); latency > slowFactor*d.monitor.scheduling.getHighest() {
		return latency
	}
	return 0
}

// judgeSelf sets Self.IsStalled and Self.IsDegraded.
func (d *Detector) judgeSelf(progress Progress, now time.Duration) {
	var logLatencies, linkLatencies, cpuDelays, commitDelays, roundTrips, minRoundTrips []time.Duration
	reachableCount, degradedCount := 1, 1
	for _, peer := range d.peers {
		if !peer.isReachable {
			continue
		}
		if reachableCount++; peer.last.GetDegraded() {
			degradedCount++
		}
		logLatencies = append(logLatencies, time.Duration(peer.last.GetLogLatency()))
		linkLatencies = append(linkLatencies, time.Duration(peer.last.GetLinkLatency()))
		cpuDelays = append(cpuDelays, time.Duration(peer.last.GetCpuDelay()))
		commitDelays = append(commitDelays, time.Duration(peer.last.GetCommitDelay()))
		if peer.roundTrip > 0 {
			roundTrips, minRoundTrips = append(roundTrips, peer.roundTrip), append(minRoundTrips, peer.getUsualRoundTrip())
		}
	}
	m := &d.monitor
	m.log.addSample(progress.LogLatency, now)
	m.commits.delays.addSample(progress.CommitDelay, now)
	m.queueing.addSample(max(progress.QueueDelay, 1), now)
	// The median ignores the links to a slow minority, which are the others' fault.
	m.link.addSample(GetLowerMedian(roundTrips), now)

	logBaseline, linkBaseline := m.log.getBaseline(logLatencies), m.link.getBaseline(linkLatencies)
	stallTimeout := min(max(m.cpu.scaleDuration(minStallDuration), slowFactor*logBaseline), maxStallDuration)
	d.Self.IsStalled = progress.StallDuration >= stallTimeout
	schedulingDelay, cpuBaseline := m.scheduling.getHighest(), m.cpu.delays.getBaseline(cpuDelays)
	// The node's own load would slow any other leader too. That of other programs would not.
	ownDelay, commitBaseline := max(schedulingDelay, m.queueing.getHighest()), m.commits.delays.getBaseline(commitDelays)
	if m.cpu.deniedCount >= windowLength {
		ownDelay = 0
	}
	hasSlowCommits := m.commits.judgeSample(progress.CommitDelay, commitBaseline, max(ownDelay, logBaseline))
	// Load moves with the leaders, so only a minority may shed them. Otherwise they would circulate.
	isMinority := 2*degradedCount < reachableCount
	switch {
	case m.cpu.isStarved(cpuBaseline) && isMinority:
		m.recordDegradation(api.StarvedPrefix+": a second of work", time.Second+m.cpu.delays.getLowest(), time.Second+cpuBaseline, m.cpu.hold.extendHold(now))
	case m.log.isSlow(logBaseline, schedulingDelay):
		m.recordDegradation(api.SlowDiskPrefix+": a log write", m.log.getLowest(), logBaseline, now+recoveryDuration)
	case progress.ReadStallDuration >= stallTimeout && isMinority:
		m.degradation, m.recoveryTime = fmt.Sprintf("%s: a read has not ended for %v", api.SlowDiskPrefix, progress.ReadStallDuration), max(m.recoveryTime, m.readHold.extendHold(now))
	// A link that was never faster is long, as between zones, and not slow.
	// Nothing excuses a round trip that is longer than the timeout of a failure.
	case m.cpu.deniedCount == 0 && m.link.isSlow(linkBaseline, max(schedulingDelay, m.queueing.getHighest(), GetLowerMedian(minRoundTrips))),
		m.link.isSlow(linkBaseline, echoTimeout/slowFactor):
		if hasSlowCommits {
			m.commits.startCongestion(now)
		}
		m.recordDegradation("network is slow: a round trip", m.link.getLowest(), linkBaseline, now+recoveryDuration)
	case hasSlowCommits && isMinority:
		m.commits.startCongestion(now)
		m.recordDegradation("commits are slow: a replication", m.commits.slowDelay, commitBaseline, m.commits.hold.extendHold(now))
	case now >= m.recoveryTime, degradedCount > 1 && 2*degradedCount > reachableCount:
		m.degradation, m.recoveryTime = "", 0
	}
	d.Self.IsDegraded = m.degradation != ""
	if progress.IsPreempting {
		m.commits.startCongestion(now)
	}
	m.hasLeaders = progress.HasLeaders
	isEvacuating := (d.Self.IsDegraded || d.Self.IsDraining) && m.hasLeaders
	d.Self.IsCongested = isEvacuating && now < m.commits.congestionEndTime
	d.Self.IsStarved = isEvacuating && m.cpu.deniedCount > 0 && (d.Self.IsDegraded || !m.cpu.isRestarted)
}

func (m *selfMonitor) recordDegradation(subject string, latency, baseline, recoveryTime time.Duration) {
	const precision = 100 * time.Microsecond
	m.degradation = fmt.Sprintf("%s took %v, against %v on its peers", subject, latency.Round(precision), max(baseline.Round(precision), precision))
	m.recoveryTime = max(m.recoveryTime, recoveryTime)
}

// recordRoundTrip takes a measurement, which excludes the time that the peer held the ping.
func (p *peerState) recordRoundTrip(roundTrip time.Duration) {
	if p.roundTrip = max(roundTrip, 1); p.minRoundTrip == 0 || p.roundTrip < p.minRoundTrip {
		p.minRoundTrip = p.roundTrip
	}
}

// getUsualRoundTrip returns the lowest that either end has measured, so that a slow node
// does not forget it in a restart.
func (p *peerState) getUsualRoundTrip() time.Duration {
	if reported := time.Duration(p.last.GetMinRoundTrip()); reported > 0 {
		return min(reported, p.minRoundTrip)
	}
	return p.minRoundTrip
}
