package permits

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// excessFactor is the ratio of new calls to grants above which a period has an excess.
	excessFactor = 2
	// A period lasts for at least minPeriodGrantCount grants and minPeriodDuration, which
	// covers several round trips for permits.
	minPeriodGrantCount = 64
	minPeriodDuration   = 50 * time.Millisecond
	// maxCountedPeriod is what a longer period counts for, since it contains a stall.
	maxCountedPeriod = 2 * minPeriodDuration
)

// excessDetector measures for how long a client's calls have arrived much faster than a loop grants permits.
//
// A node's report of a lasting overload does not suffice. It needs stale calls, which a short
// deadline prevents, and a loop that keeps its leaders. Calls would otherwise wait by the ten
// thousand, and their goroutines would delay the admitted ones past their deadlines.
// See journal/bugs/overload-leaves-outcomes-unknown.md.
type excessDetector struct {
	// arrivalCount and grantedCount are those of the current period.
	arrivalCount atomic.Int64
	// duration is valid until expiryTime, which is maxFreshWait after the last call that had to wait.
	duration, expiryTime atomic.Int64

	mutex           sync.Mutex
	grantedCount    int64
	periodStartTime time.Duration
	// hadExcess describes the previous period. One period alone may be a burst, and does not count.
	hadExcess bool
}

// recordArrival takes a new call that has found no free permit.
func (d *excessDetector) recordArrival(now time.Duration) {
	if int64(now) >= d.expiryTime.Swap(int64(now+maxFreshWait)) {
		d.restartMeasurement(0, now)
	}
	d.arrivalCount.Add(1)
}

func (d *excessDetector) restartMeasurement(duration, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.duration.Store(int64(duration))
	d.expiryTime.Store(int64(now + maxFreshWait))
	d.arrivalCount.Store(0)
	d.grantedCount, d.periodStartTime, d.hadExcess = 0, now, false
}

func (d *excessDetector) recordGrants(count uint32, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	elapsed := now - d.periodStartTime
	if d.grantedCount += int64(count); d.grantedCount < minPeriodGrantCount || elapsed < minPeriodDuration {
		return
	}
	hasExcess := d.arrivalCount.Swap(0) > excessFactor*d.grantedCount
	if !hasExcess {
		// A switch can interrupt an overload for a period.
		d.duration.Store(d.duration.Load() / 2)
	} else if d.hadExcess {
		d.duration.Add(int64(min(elapsed, maxCountedPeriod)))
	}
	d.grantedCount, d.periodStartTime, d.hadExcess = 0, now, hasExcess
}

func (d *excessDetector) getDuration(now time.Duration) time.Duration {
	if int64(now) >= d.expiryTime.Load() {
		return 0
	}
	return time.Duration(d.duration.Load())
}

// isLastingFor reports whether the excess is an overload for a call that may wait for maxWait.
// The calls that it has left unserved are then over half of that in work.
func (d *excessDetector) isLastingFor(maxWait, now time.Duration) bool {
	return d.getDuration(now) > max(maxWait, 0)/2
}

// inheritExcess takes the detector of a loop whose waiting calls follow a leader to this one.
func (d *excessDetector) inheritExcess(previous *excessDetector, now time.Duration) {
	if duration := previous.getDuration(now); duration > d.getDuration(now) {
		d.restartMeasurement(duration, now)
	}
}
