package engine

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// backlogSublevelCount is the depth of level 0 from which compactions count as
// behind. Every sublevel adds a filter probe to each point read.
const backlogSublevelCount = 12

// bulkBytesPerSecond is the rate of writes from which flushes are urgent. Payments
// that saturate two cores write less than half of it.
const bulkBytesPerSecond = 16 << 20

// backlogMonitor tracks how far flushes and compactions are behind.
type backlogMonitor struct {
	isFlushing atomic.Bool
	// bytesSinceFlushBegin is the size of the batches committed since the
	// latest flush began. Pebble has no event for a queued memtable.
	bytesSinceFlushBegin atomic.Int64
	flushBeginTime       atomic.Pointer[time.Time]
	sublevelCount        atomic.Int32

	// levelsChanged wakes watchLevels. Listeners run under Pebble's mutex, so
	// they cannot read the metrics themselves.
	levelsChanged chan struct{}
	stop          chan struct{}
}

func newBacklogMonitor() *backlogMonitor {
	return &backlogMonitor{levelsChanged: make(chan struct{}, 1), stop: make(chan struct{})}
}

func (m *backlogMonitor) isBacklogged() bool {
	return m.isFlushing.Load() && m.bytesSinceFlushBegin.Load() >= memtableBytes ||
		m.sublevelCount.Load() >= backlogSublevelCount
}

// isUrgent reports whether slowing down flushes or compactions would make them fall behind.
func (m *backlogMonitor) isUrgent() bool {
	beginTime := m.flushBeginTime.Load()
	return m.isBacklogged() || beginTime != nil && float64(m.bytesSinceFlushBegin.Load()) > bulkBytesPerSecond*time.Since(*beginTime).Seconds()
}

func (m *backlogMonitor) buildListener() pebble.EventListener {
	return pebble.EventListener{
		FlushBegin: func(pebble.FlushInfo) {
			m.bytesSinceFlushBegin.Store(0)
			m.flushBeginTime.Store(new(time.Now()))
			m.isFlushing.Store(true)
		},
		FlushEnd: func(pebble.FlushInfo) {
			m.isFlushing.Store(false)
			m.notifyLevelsChanged()
		},
		CompactionEnd: func(pebble.CompactionInfo) { m.notifyLevelsChanged() },
		TableIngested: func(pebble.TableIngestInfo) { m.notifyLevelsChanged() },
	}
}

func (m *backlogMonitor) notifyLevelsChanged() {
	select {
	case m.levelsChanged <- struct{}{}:
	default:
	}
}

// watchLevels keeps sublevelCount current until stop is closed.
func (m *backlogMonitor) watchLevels(database *pebble.DB) {
	for {
		m.sublevelCount.Store(database.Metrics().Levels[0].Sublevels)
		select {
		case <-m.levelsChanged:
		case <-m.stop:
			return
		}
	}
}
