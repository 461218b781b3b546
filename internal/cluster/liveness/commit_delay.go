package liveness

import "time"

// The measurements behind these constants are in journal/bugs/slow-commits-keep-leaders.md.
const (
	// minSlowCommitDelay is the delay up to which no node's commits are slow, whatever those of its peers.
	minSlowCommitDelay = 50 * time.Millisecond
	// A slow sample adds slowSampleScore, and any other subtracts 1. Commits are slow at slowCommitScore,
	// which takes 0.6 s if all samples are slow, and longer down to one in nine.
	slowSampleScore, slowCommitScore = 8, 48
	// maxCongestedDuration bounds how long a node asks for fewer appends. Its partitions have one
	// current copy less meanwhile.
	maxCongestedDuration = 10 * time.Second
)

// commitMonitor judges the time that a node's own entries take to commit. That shows a saturated or
// lossy link, which the few and small pings pass.
type commitMonitor struct {
	delays latencyWindow
	score  int
	// isPreviousSlow is the verdict on the previous sample.
	isPreviousSlow bool
	// slowDelay is the last slow sample.
	slowDelay time.Duration
	hold      recurrenceHold
	// congestionEndTime ends Peer.IsCongested.
	congestionEndTime time.Duration
}

// judgeSample reports whether the commits are slow. delay is 0 without a measurement, and excused is a
// latency with another known cause.
func (m *commitMonitor) judgeSample(delay, baseline, excused time.Duration) (isSlow bool) {
	if baseline == 0 || delay <= max(minSlowCommitDelay, slowFactor*max(baseline, excused)) {
		m.score, m.isPreviousSlow = max(m.score-1, 0), false
		return false
	}
	if !m.isPreviousSlow && delay > PingInterval {
		// The previous sample has measured the start of this delay, so it counts as slow too.
		m.score += 1 + slowSampleScore
	}
	m.score, m.slowDelay, m.isPreviousSlow = min(m.score+slowSampleScore, slowCommitScore), delay, true
	return m.score == slowCommitScore
}

// startCongestion lets the node catch up for as long as the previous congestion may have lasted.
func (m *commitMonitor) startCongestion(now time.Duration) {
	if m.congestionEndTime == 0 || now >= m.congestionEndTime+maxCongestedDuration {
		m.congestionEndTime = now + maxCongestedDuration
	}
}
