package lease

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// MinRoundTrip is the shortest round trip that RoundTrips tells from 0.
	MinRoundTrip = 25 * time.Millisecond
	// roundTripSampleCount transactions in a row must show a round trip before it counts.
	roundTripSampleCount = 4
)

// sessionDelays holds the latest samples of one session. A missing one is 0.
type sessionDelays struct {
	samples   [roundTripSampleCount]time.Duration
	nextIndex int
	// lastNumber is the Key.Number of the latest sample, and sampleTime its time.
	lastNumber uint64
	sampleTime time.Duration
}

// RoundTrips estimates how long each session takes to follow a node's response with its next request.
// It stores only the sessions that take at least MinRoundTrip, so the others need no mutex while there
// is none. The zero value is ready for use, and it is safe for concurrent use.
type RoundTrips struct {
	sessionCount    atomic.Int64
	mutex           sync.RWMutex
	delaysBySession map[uint64]sessionDelays
}

// IsEmpty reports whether GetRoundTrip is 0 for all sessions.
func (r *RoundTrips) IsEmpty() bool { return r.sessionCount.Load() == 0 }

func (r *RoundTrips) getDelays(key Key) (delays sessionDelays, isStored bool) {
	if r.IsEmpty() {
		return delays, false
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	delays, isStored = r.delaysBySession[key.SessionID]
	return delays, isStored
}

// GetRoundTrip returns the shortest of the latest samples of key's session, or 0.
func (r *RoundTrips) GetRoundTrip(key Key) time.Duration {
	delays, _ := r.getDelays(key)
	return slices.Min(delays.samples[:])
}

// RecordDelay takes the time from a response for key to the arrival of its next request. Unless
// isRoundTrip is set, delay may include a pause of the application, and can only lower the estimate.
func (r *RoundTrips) RecordDelay(key Key, delay time.Duration, isRoundTrip bool, now time.Duration) {
	isRoundTrip = isRoundTrip && delay >= MinRoundTrip && key.HasSession()
	if _, isStored := r.getDelays(key); !isStored && !isRoundTrip {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.delaysBySession == nil {
		r.delaysBySession = map[uint64]sessionDelays{}
	}
	delays := r.delaysBySession[key.SessionID]
	for index, sample := range delays.samples {
		delays.samples[index] = min(sample, delay)
	}
	if isRoundTrip && key.Number != delays.lastNumber {
		delays.samples[delays.nextIndex] = delay
		delays.nextIndex, delays.lastNumber, delays.sampleTime = (delays.nextIndex+1)%roundTripSampleCount, key.Number, now
	}
	if r.delaysBySession[key.SessionID] = delays; delay < MinRoundTrip {
		delete(r.delaysBySession, key.SessionID)
	}
	r.sessionCount.Store(int64(len(r.delaysBySession)))
}

// sweepSessions forgets the sessions without a sample in api.IdleTimeout.
func (r *RoundTrips) sweepSessions(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.delaysBySession, func(_ uint64, delays sessionDelays) bool { return now-delays.sampleTime > api.IdleTimeout })
	r.sessionCount.Store(int64(len(r.delaysBySession)))
}
