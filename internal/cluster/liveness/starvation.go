package liveness

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

// The measurements behind these constants are in journal/starved-nodes.md.
const (
	// cpuSampleInterval covers more than two default periods of a CPU quota.
	cpuSampleInterval = 250 * time.Millisecond
	// idleSampleInterval replaces it for a node that writes nothing to its log, and has run or waited
	// for less than the inverse of idleDivisor of its time. Each sample reads a file per thread, which
	// would be an eighth of that node's CPU time (journal/steady-state.md).
	idleSampleInterval, idleDivisor = 2 * time.Second, 10
	// minDrainSampleInterval replaces both while a drained node has leaders, so that it takes a sample in each tick.
	minDrainSampleInterval = 40 * time.Millisecond
	// minDeniedDivisor is the inverse of the least part of its time that a starved node waits for a CPU.
	minDeniedDivisor = 3
	// starvedFactor is the ratio to the median CPU delay above which a node is starved.
	starvedFactor = 2
)

// cpuMonitor measures a node's CPU delay: how long it waits for a CPU per second that it runs.
type cpuMonitor struct {
	delays     latencyWindow
	usage      env.CPUUsage
	sampleTime time.Duration
	// isIdle selects idleSampleInterval for the next sample.
	isIdle bool
	// isRestarted is set from RestartCPUSample until the next sample.
	isRestarted bool
	// deniedCount is the number of consecutive samples in which the node lacked CPU time.
	deniedCount int
	hold        recurrenceHold
}

// SampleCPU precedes each Tick. It calls getUsage if a sample is due.
func (d *Detector) SampleCPU(getUsage func() env.CPUUsage, now time.Duration) {
	m := &d.monitor.cpu
	isUrgent := d.Self.IsDraining && d.monitor.hasLeaders && now-m.sampleTime >= minDrainSampleInterval
	if isUrgent || now-m.sampleTime >= idleSampleInterval || now-m.sampleTime >= cpuSampleInterval && (!m.isIdle || d.hasDelayedPeer()) {
		m.addSample(getUsage(), now)
	}
}

// RestartCPUSample begins a new sample at the start of a drain. An earlier one does not show whether the
// drain lacks CPU time, since the threads of a node with idle time also wait for each other.
func (d *Detector) RestartCPUSample(usage env.CPUUsage, now time.Duration) {
	m := &d.monitor.cpu
	m.usage, m.sampleTime, m.isRestarted = usage, now, true
}

// hasDelayedPeer reports whether a peer may be starved. It then needs current samples to compare itself with.
func (d *Detector) hasDelayedPeer() bool {
	for _, peer := range d.peers {
		if peer.isReachable && time.Duration(peer.last.GetCpuDelay()) >= time.Second/minDeniedDivisor {
			return true
		}
	}
	return false
}

func (m *cpuMonitor) addSample(usage env.CPUUsage, now time.Duration) {
	elapsedTime, runTime := now-m.sampleTime, usage.RunTime-m.usage.RunTime
	// Threads also wait for each other, but a process is denied only CPU time that it has not used.
	deniedTime := min(usage.WaitTime-m.usage.WaitTime, time.Duration(usage.CPUCount)*elapsedTime-runTime)
	m.isIdle = idleDivisor*(runTime+usage.WaitTime-m.usage.WaitTime) < elapsedTime
	m.usage, m.sampleTime, m.isRestarted = usage, now, false
	if runTime <= 0 {
		m.delays, m.deniedCount = latencyWindow{}, 0
		return
	}
	m.delays.addSample(max(time.Duration(float64(deniedTime)/runTime.Seconds()), 1), now)
	if m.deniedCount++; minDeniedDivisor*deniedTime < max(elapsedTime, runTime+deniedTime) {
		m.deniedCount = 0
	}
}

// scaleDuration returns how long the node takes for work that needs duration of CPU time.
func (m *cpuMonitor) scaleDuration(duration time.Duration) time.Duration {
	if m.deniedCount == 0 {
		return duration
	}
	return duration + time.Duration(duration.Seconds()*float64(m.delays.getHighest()))
}

// isStarved reports whether the node has lacked CPU time for a whole window, and far more than baseline.
func (m *cpuMonitor) isStarved(baseline time.Duration) bool {
	return baseline > 0 && m.deniedCount >= windowLength && m.delays.getLowest() > starvedFactor*baseline
}
