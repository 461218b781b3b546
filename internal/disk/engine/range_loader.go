package engine

import (
	"bytes"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// The measurements behind these values are in journal/resident-rows.md.
const (
	// One in missSampleInterval reads of the tables asks for a load. Those reads take about
	// a tenth of the time that a table's load takes.
	missSampleInterval = 512
	// A range is loaded again after reloadMissCount samples of values that the cache lacks.
	reloadMissCount = 4
	// rangeRowCount and maxRangeBytes bound one load, for which a flush may have to wait.
	rangeRowCount, maxRangeBytes = 1 << 15, 8 << 20
	// A load yields its processor after stepRowCount rows, or about 2 ms. Each yield may cost it
	// a busy loop's whole time slice, so shorter steps would starve it.
	stepRowCount = 4096
	loadPause    = 5 * time.Millisecond
	// A filter has room for filterGrowthFactor times the keys that its range had.
	filterGrowthFactor = 3
	// A row counts as at least minLoadedRowBytes, since smaller ones exhaust the value cache's slots first.
	minLoadedRowBytes = 3 * cacheBytesPerSlot
)

// readMiss is a point read that had to consult the tables.
type readMiss struct {
	key []byte
	// isCacheable is set if the key has a value that fits in the value cache.
	isCacheable bool
}

// rangeLoader scans the key ranges in which point reads often miss into a rowCache. A scan
// costs a row a fraction of a point read, and yields a filter of all keys.
//
// Values are loaded while all loaded ranges fit in the value cache, and filters alone up to
// PebbleOptions.CacheBytes of rows. Data far beyond the memory thus causes no endless loads.
type rangeLoader struct {
	engine *Pebble
	misses chan readMiss
	// hashes belongs to loadRange.
	hashes []keyHash
}

func newRangeLoader(engine *Pebble) *rangeLoader {
	return &rangeLoader{engine: engine, misses: make(chan readMiss, 1)}
}

// recordMiss is safe for concurrent use, and does not block.
func (l *rangeLoader) recordMiss(key, value []byte, found bool) {
	if options := l.engine.options; rand.IntN(options.missSampleInterval) != 0 || !options.PreloadedSpan.containsKey(key) {
		return
	}
	select {
	case l.misses <- readMiss{bytes.Clone(key), found && getRecordBytes(key, len(value)) <= maxRecordBytes}:
	default:
	}
}

// handleMisses runs until ctx is done.
func (l *rangeLoader) handleMisses(ctx context.Context) {
	for {
		select {
		case miss := <-l.misses:
			l.countMiss(miss)
			l.loadUpToKey(ctx, miss.key)
		case <-ctx.Done():
			return
		}
	}
}

func (l *rangeLoader) hasRoomForValues() bool {
	// The shards fill unevenly.
	return l.engine.rows.rowBytes.Load() < l.engine.rows.values.getCapacityBytes()/8*7
}

// countMiss drops a range that lacks many of its values, so that it is loaded again.
func (l *rangeLoader) countMiss(miss readMiss) {
	rows := l.engine.rows
	rows.mutex.Lock()
	defer rows.mutex.Unlock()
	if loaded := rows.getRanges().findRange(miss.key); loaded != nil && miss.isCacheable && l.hasRoomForValues() {
		loaded.missCount++
		rows.dropRanges(func(loaded *loadedRange) bool { return loaded.missCount == reloadMissCount })
	}
}

// loadUpToKey loads ranges from the start of the oldest table around key, until one contains
// key. Ranges that began at the sampled keys would leave ever smaller gaps.
func (l *rangeLoader) loadUpToKey(ctx context.Context, key []byte) {
	start := slices.MaxFunc([][]byte{l.engine.tables.findOldestTableStart(key), l.engine.options.PreloadedSpan.getStartKey()}, bytes.Compare)
	for rows := l.engine.rows; rows.getRanges().findRange(key) == nil && rows.rowBytes.Load() < l.engine.options.CacheBytes; {
		if start = l.loadRange(start); bytes.Compare(start, key) > 0 || wait.Sleep(ctx, loadPause) != nil {
			return
		}
	}
}

// loadRange loads a range that begins at start, unless one contains start. It returns that range's end.
func (l *rangeLoader) loadRange(start []byte) (end []byte) {
	rows := l.engine.rows
	rows.mutex.Lock()
	defer rows.mutex.Unlock()
	ranges := rows.getRanges()
	if existing := ranges.findRange(start); existing != nil {
		return existing.End
	}
	loaded, index := &loadedRange{Span: Span{bytes.Clone(start), l.engine.options.PreloadedSpan.End}}, ranges.countBefore(start)
	if index < len(ranges) {
		loaded.End = ranges[index].Start
	}
	l.scanRange(loaded)
	loaded.filter = newKeyFilter(filterGrowthFactor * len(l.hashes))
	for _, hash := range l.hashes {
		loaded.filter.addKey(hash)
	}
	rows.publishRanges(slices.Concat(ranges[:index], loadedRanges{loaded}, ranges[index:]))
	return loaded.End
}

// scanRange fills hashes and the value cache. It shortens loaded to the limits of one load.
func (l *rangeLoader) scanRange(loaded *loadedRange) {
	options, loadsValues := l.engine.options, l.hasRoomForValues()
	iterator := l.engine.openStoredIterator(l.engine.database, loaded.Span)
	// Close also returns the error that has ended the iteration.
	defer func() { options.checkError("load range", iterator.Close()) }()
	l.hashes, loaded.rowBytes = l.hashes[:0], minLoadedRowBytes
	for iterator.First(); iterator.Valid(); iterator.Next() {
		key, lazyValue := iterator.Key(), iterator.LazyValue()
		if len(l.hashes) == options.rangeRowCount || loaded.rowBytes >= maxRangeBytes {
			loaded.End = bytes.Clone(key)
			return
		}
		hash, recordBytes := hashKey(key), getRecordBytes(key, min(lazyValue.Len(), separatedValueBytes))
		l.hashes, loaded.rowBytes = append(l.hashes, hash), loaded.rowBytes+int64(max(recordBytes, minLoadedRowBytes))
		if loadsValues && recordBytes <= maxRecordBytes {
			value, err := iterator.ValueAndErr()
			options.checkError("load range", err)
			l.engine.rows.values.insert(hash, key, value)
		}
		if len(l.hashes)%stepRowCount == 0 {
			runtime.Gosched()
		}
	}
}
