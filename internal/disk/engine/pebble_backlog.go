package engine

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// backlogSublevelCount is the depth of level 0 from which compactions count as
// behind. Every sublevel adds a filter probe to each point read, and a seek to each scan.
const backlogSublevelCount = 5 * compactionSublevelCount / 2

// levelWatcher follows the changes to the database's tables.
type levelWatcher struct {
	sublevelCount atomic.Int32
	// levelsChanged wakes watchLevels. Listeners run under Pebble's mutex, so
	// they cannot read the metrics themselves.
	levelsChanged chan struct{}
}

func newLevelWatcher() *levelWatcher {
	return &levelWatcher{levelsChanged: make(chan struct{}, 1)}
}

func (w *levelWatcher) isBacklogged() bool { return w.sublevelCount.Load() >= backlogSublevelCount }

// getUrgency rises gradually, so that steady writes find the pace that they need. With one threshold,
// compactions would alternate between falling behind and taking a whole core. A deeper level 0
// also makes them cheaper, since each rewrites the next level for more new rows.
func (w *levelWatcher) getUrgency() float64 {
	const startCount = 3 * compactionSublevelCount / 2
	return computeUrgency(int(w.sublevelCount.Load()), startCount, backlogSublevelCount)
}

func (w *levelWatcher) buildListener() pebble.EventListener {
	return pebble.EventListener{
		FlushEnd:      func(pebble.FlushInfo) { w.notifyLevelsChanged() },
		CompactionEnd: func(pebble.CompactionInfo) { w.notifyLevelsChanged() },
		TableIngested: func(pebble.TableIngestInfo) { w.notifyLevelsChanged() },
		// The file's space is free only once its reader is closed too.
		TableDeleted: func(pebble.TableDeleteInfo) { w.notifyLevelsChanged() },
	}
}

func (w *levelWatcher) notifyLevelsChanged() {
	select {
	case w.levelsChanged <- struct{}{}:
	default:
	}
}

// watchLevels keeps sublevelCount and tables current until ctx is done.
func (w *levelWatcher) watchLevels(ctx context.Context, database *pebble.DB, tables *tableIndex) {
	for {
		w.sublevelCount.Store(database.Metrics().Levels[0].Sublevels)
		if tables.refresh() {
			w.notifyLevelsChanged()
		}
		select {
		case <-w.levelsChanged:
		case <-ctx.Done():
			return
		}
	}
}
