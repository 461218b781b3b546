package metrics

import "time"

// ratePeriod is the least time over which a RateMeter of a busy source averages. The most is twice that.
const ratePeriod = 2 * time.Second

// RateMeter derives a recent rate from a total that never decreases. It needs no timer while the
// total stays the same. The zero value is ready for use, and it is not safe for concurrent use.
type RateMeter struct {
	older, newer, last rateSample
}

type rateSample struct {
	time  time.Duration
	total float64
}

// Observe must be called much more often than every ratePeriod while total increases.
func (m *RateMeter) Observe(total float64, now time.Duration) {
	if now-m.last.time >= ratePeriod {
		m.older = rateSample{now - ratePeriod, m.last.total}
		m.newer = rateSample{now, total}
	} else if now-m.newer.time >= ratePeriod {
		m.older, m.newer = m.newer, rateSample{now, total}
	}
	m.last = rateSample{now, total}
}

// GetRate observes total, and returns its increase per second.
func (m *RateMeter) GetRate(total float64, now time.Duration) float64 {
	m.Observe(total, now)
	return (total - m.older.total) / max(now-m.older.time, ratePeriod).Seconds()
}
