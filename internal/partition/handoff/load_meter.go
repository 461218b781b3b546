package handoff

import "time"

// loadMeter counts the recent requests of a partition, which stand for its CPU time. All meters
// of a loop halve at each full second of its clock, so they are comparable.
type loadMeter struct {
	requestCount uint64
	second       time.Duration
}

func (m *loadMeter) decayCount(now time.Duration) {
	m.requestCount >>= now/time.Second - m.second
	m.second = now / time.Second
}

func (m *loadMeter) recordRequest(now time.Duration) {
	m.decayCount(now)
	m.requestCount++
}

func (m *loadMeter) getRequestCount(now time.Duration) float64 {
	m.decayCount(now)
	return float64(m.requestCount)
}
