package lease

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// maxPauseFactor bounds how much the pauses of its connections extend a session's timeouts.
const maxPauseFactor = 4

// readPauses holds the sessions whose connections the node has recently stopped reading.
type readPauses struct {
	// hasPauses spares the mutex while pausesBySession is empty.
	hasPauses       atomic.Bool
	mutex           sync.RWMutex
	pausesBySession map[uint64]readPause
}

// readPause describes the connections of one session.
type readPause struct {
	pausedCount int
	// endTime is that of the latest pause, on the Table's clock.
	endTime time.Duration
}

// StartPause records that the node stops reading a connection of sessionID, until EndPause.
func (t *Table) StartPause(sessionID uint64) { t.pauses.updatePause(sessionID, 1, 0) }

// EndPause must follow each StartPause.
func (t *Table) EndPause(sessionID uint64, now time.Duration) {
	t.pauses.updatePause(sessionID, -1, t.GetTime(now))
}

// GetSilence returns for how long sessionID is known to have sent nothing since startTime, which is on the Table's clock.
func (t *Table) GetSilence(sessionID uint64, startTime, now time.Duration) time.Duration {
	p, tableTime := &t.pauses, t.GetTime(now)
	silence := max(tableTime-startTime, 0)
	if !p.hasPauses.Load() {
		return silence
	}
	p.mutex.RLock()
	pause, hasPaused := p.pausesBySession[sessionID]
	p.mutex.RUnlock()
	switch {
	case !hasPaused:
		return silence
	case pause.pausedCount > 0:
		return silence / maxPauseFactor
	}
	return max(min(silence, tableTime-pause.endTime), silence/maxPauseFactor)
}

func (p *readPauses) updatePause(sessionID uint64, countDelta int, endTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pausesBySession == nil {
		p.pausesBySession = map[uint64]readPause{}
	}
	pause := p.pausesBySession[sessionID]
	p.pausesBySession[sessionID] = readPause{pause.pausedCount + countDelta, max(pause.endTime, endTime)}
	p.hasPauses.Store(true)
}

func (p *readPauses) sweepPauses(tableTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.pausesBySession, func(_ uint64, pause readPause) bool {
		return pause.pausedCount == 0 && tableTime-pause.endTime > api.IdleTimeout
	})
	p.hasPauses.Store(len(p.pausesBySession) > 0)
}
