// Package inputlag measures for how long a node has been behind with reading its clients'
// requests. Those then wait in the sockets and in the clients, where the node cannot see their age.
package inputlag

import (
	"sync"
	"time"
)

// A lag ends once no reader has paused for as long as it has lasted, within these bounds. After
// a long lag, the client needs seconds to send what has accumulated.
const (
	minCatchUpDuration = time.Second
	maxCatchUpDuration = 5 * time.Second
)

// Meter joins the pauses of one or more readers into periods of lag. It is safe for concurrent
// use, and a nil Meter has no lag.
type Meter struct {
	clock func() time.Duration

	mutex       sync.Mutex
	pausedCount int
	// The latest lag began at startTime, and its last pause ended at resumeTime. It ends at
	// endTime, unless a reader pauses again.
	startTime, resumeTime, endTime time.Duration
}

// NewMeter returns a Meter that reads the monotonic time from clock.
func NewMeter(clock func() time.Duration) *Meter { return &Meter{clock: clock} }

// BeginPause records that a reader has a request that the node cannot take yet.
func (m *Meter) BeginPause() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := m.clock(); m.pausedCount == 0 && now >= m.endTime {
		m.startTime = now
	}
	m.pausedCount++
}

// EndPause must follow each BeginPause.
func (m *Meter) EndPause() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pausedCount--
	m.resumeTime = m.clock()
	m.endTime = m.resumeTime + min(max(m.resumeTime-m.startTime, minCatchUpDuration), maxCatchUpDuration)
}

// GetDuration returns the time from the first to the last pause of the current lag, or 0 if there
// is none. The lag is extended by queueDelay, for which its requests wait once they are read.
func (m *Meter) GetDuration(queueDelay time.Duration) time.Duration {
	if m == nil {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch now := m.clock(); {
	case m.pausedCount > 0:
		return now - m.startTime
	case now-queueDelay < m.endTime:
		return m.resumeTime - m.startTime
	}
	return 0
}
