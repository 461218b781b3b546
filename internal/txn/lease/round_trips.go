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
	samples [roundTripSampleCount]time.Duration
	// isInferred marks the samples from InferRoundTrip and RecordReport.
	isInferred [roundTripSampleCount]bool
	nextIndex  int
	// maxInferredDelay is from the latest LimitInferredDelays, or 0 without one.
	maxInferredDelay time.Duration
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
	r.recordSample(key, delay, isRoundTrip, false, now)
}

// InferRoundTrip is RecordDelay for a delay that counts as a round trip only because the first request
// of key was late. A pause of the node has the same effect, so LimitInferredDelays can refute the sample.
func (r *RoundTrips) InferRoundTrip(key Key, delay, now time.Duration) {
	r.recordSample(key, delay, true, true, now)
}

// RecordReport takes a round trip that key's session has measured with any nodes. It replaces all
// samples, since a node may get too few transactions of the session to take its own.
func (r *RoundTrips) RecordReport(key Key, roundTrip, now time.Duration) {
	if roundTrip < MinRoundTrip || !key.HasSession() || roundTrip <= r.GetRoundTrip(key) {
		return
	}
	delays := sessionDelays{sampleTime: now}
	for index := range delays.samples {
		delays.samples[index], delays.isInferred[index] = roundTrip, true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.storeDelays(key, delays)
}

// storeDelays requires the mutex.
func (r *RoundTrips) storeDelays(key Key, delays sessionDelays) {
	if r.delaysBySession == nil {
		r.delaysBySession = map[uint64]sessionDelays{}
	}
	r.delaysBySession[key.SessionID] = delays
	r.sessionCount.Store(int64(len(r.delaysBySession)))
}

// LimitInferredDelays discards the inferred samples of key's session that exceed maxDelay, and
// until its next call also later ones. It ignores a session without samples.
func (r *RoundTrips) LimitInferredDelays(key Key, maxDelay time.Duration) {
	if _, isStored := r.getDelays(key); !isStored {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delays, isStored := r.delaysBySession[key.SessionID]
	if !isStored {
		return
	}
	delays.maxInferredDelay = max(maxDelay, MinRoundTrip)
	for index, sample := range delays.samples {
		if delays.isInferred[index] && sample > delays.maxInferredDelay {
			delays.samples[index] = 0
		}
	}
	r.delaysBySession[key.SessionID] = delays
}

func (r *RoundTrips) recordSample(key Key, delay time.Duration, isRoundTrip, isInferred bool, now time.Duration) {
	isRoundTrip = isRoundTrip && delay >= MinRoundTrip && key.HasSession()
	if _, isStored := r.getDelays(key); !isStored && !isRoundTrip {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if delay < MinRoundTrip {
		delete(r.delaysBySession, key.SessionID)
		r.sessionCount.Store(int64(len(r.delaysBySession)))
		return
	}
	delays := r.delaysBySession[key.SessionID]
	for index, sample := range delays.samples {
		delays.samples[index] = min(sample, delay)
	}
	isRefuted := isInferred && delays.maxInferredDelay != 0 && delay > delays.maxInferredDelay
	if isRoundTrip && !isRefuted && key.Number != delays.lastNumber {
		delays.samples[delays.nextIndex], delays.isInferred[delays.nextIndex] = delay, isInferred
		delays.nextIndex, delays.lastNumber, delays.sampleTime = (delays.nextIndex+1)%roundTripSampleCount, key.Number, now
	}
	r.storeDelays(key, delays)
}

// sweepSessions forgets the sessions without a sample in api.IdleTimeout.
func (r *RoundTrips) sweepSessions(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.delaysBySession, func(_ uint64, delays sessionDelays) bool { return now-delays.sampleTime > api.IdleTimeout })
	r.sessionCount.Store(int64(len(r.delaysBySession)))
}
