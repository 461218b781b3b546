package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// lagPeriod is the least time for which a lag is reported. The most is twice that.
const lagPeriod = 5 * time.Second

// lagMeter holds, by feed ID, the highest lag that the answers of one loop have left a reader with.
type lagMeter struct {
	current, previous map[uint64]time.Duration
	periodIndex       time.Duration
}

func (m *lagMeter) advancePeriod(now time.Duration) {
	switch now / lagPeriod {
	case m.periodIndex:
	case m.periodIndex + 1:
		m.current, m.previous = nil, m.current
	default:
		m.current, m.previous = nil, nil
	}
	m.periodIndex = now / lagPeriod
}

func (m *lagMeter) recordLag(feedID uint64, lag, now time.Duration) {
	if m.advancePeriod(now); m.current == nil {
		m.current = map[uint64]time.Duration{}
	}
	m.current[feedID] = max(m.current[feedID], lag)
}

// ListLags returns the feeds that were read on the loop during the last 5 to 10 seconds. One can appear twice.
func (r *Registry) ListLags(now time.Duration) (lags []*api.FeedLag) {
	r.lags.advancePeriod(now)
	for _, period := range []map[uint64]time.Duration{r.lags.previous, r.lags.current} {
		for _, id := range slices.Sorted(maps.Keys(period)) {
			lags = append(lags, &api.FeedLag{FeedId: id, LagUs: period[id].Microseconds()})
		}
	}
	return lags
}
