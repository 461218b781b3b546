package engine

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxSeparatedBytes of large values fill a memtable that holds little else. Compactions
	// do not rewrite them, so a larger flush would save nothing.
	maxSeparatedBytes = 16 << 20
	// maxDeletedSpanCount bounds the list that each DeleteRange copies.
	maxDeletedSpanCount = 1024
	// A commit, and with it an event loop, waits while the unflushed memtables hold
	// stallBytes and stallFactor times the size of one. That is far beyond isBacklogged,
	// so only a stalled disk reaches it.
	stallBytes  = 1 << 30
	stallFactor = 4
)

// bufferState is the immutable content of a writeBuffer at one time.
type bufferState struct {
	// views holds the unflushed memtables, newest first.
	views []memtableView
	// frozenCount memtables have stopped receiving batches so far, and flushedCount of them
	// are in the database. Any other one in views is active.
	frozenCount, flushedCount int
}

func (s *bufferState) getQueuedCount() int { return s.frozenCount - s.flushedCount }

// getActive returns the memtable that receives batches, or nil.
func (s *bufferState) getActive() *memtableView {
	if len(s.views) == s.getQueuedCount() {
		return nil
	}
	return &s.views[0]
}

// writeBuffer replaces Pebble's memtables. It keeps committed batches readable, and passes
// whole memtables to the database in the order of their commits. It is safe for
// concurrent use. See journal/storage-cost.md.
type writeBuffer struct {
	options *PebbleOptions
	pool    *memtablePool
	state   atomic.Pointer[bufferState]
	workers sync.WaitGroup

	// mutex serializes the changes of state, and guards the remaining fields.
	mutex sync.Mutex
	// The conditions wake flushMemtables, mergeRuns, those who wait for a flush, and waitForBacklogChange.
	flushNeeded, mergeNeeded, flushEnded, queueChanged sync.Cond
	// requestedCount is the flushedCount that callers of flush wait for.
	requestedCount int
	// nextBytes is the size of the next memtable. It follows the rate of writes, since a
	// memtable's hash table is resident from the start.
	nextBytes int
	isClosed  bool
}

func newWriteBuffer(options *PebbleOptions) *writeBuffer {
	b := &writeBuffer{options: options, pool: &memtablePool{}, nextBytes: min(minMemtableBytes, options.MemtableBytes)}
	b.flushNeeded.L, b.mergeNeeded.L, b.flushEnded.L, b.queueChanged.L = &b.mutex, &b.mutex, &b.mutex, &b.mutex
	b.state.Store(&bufferState{})
	return b
}

// start takes the function that stores a memtable in the database, atomically and durably.
func (b *writeBuffer) start(writeMemtable func(memtableView), coreCount int) {
	b.workers.Go(func() { b.flushMemtables(writeMemtable) })
	b.workers.Go(func() { b.mergeRuns(pacer{coreCount, b.getMergeUrgency}) })
}

// close flushes the buffer and ends its goroutines.
func (b *writeBuffer) close() {
	b.flush(context.Background())
	b.mutex.Lock()
	b.isClosed = true
	b.flushNeeded.Signal()
	b.mergeNeeded.Signal()
	b.mutex.Unlock()
	b.workers.Wait()
	b.pool.close()
}

// getValue returns a copy of the value of key. isKnown is false if the database decides.
func (b *writeBuffer) getValue(key []byte) (value []byte, found, isKnown bool) {
	views := b.state.Load().views
	for index := 0; index < len(views) && !isKnown; index++ {
		value, found, isKnown = views[index].findValue(key)
	}
	if found {
		value = append([]byte{}, value...)
	}
	runtime.KeepAlive(views)
	return value, found, isKnown
}

// getValueBytes is getValue without the copy.
func (b *writeBuffer) getValueBytes(key []byte) (valueBytes int, isKnown bool) {
	views := b.state.Load().views
	for index := range views {
		if value, _, isKnown := views[index].findValue(key); isKnown {
			return len(value), true
		}
	}
	return 0, false
}

// isBacklogged reports whether a memtable has filled while another one was flushed.
func (b *writeBuffer) isBacklogged() bool { return b.state.Load().getQueuedCount() > 1 }

// isFlushUrgent reports whether a memtable has half filled while another one was flushed.
func (b *writeBuffer) isFlushUrgent() bool {
	views := b.state.Load().views
	return len(views) > 1 && views[0].isHalfFull
}

// getMergeUrgency returns how close the unmerged runs are to slowing down the start of a scan.
func (b *writeBuffer) getMergeUrgency() float64 {
	const startRunCount, maxRunCount = 4 * mergedRunCount, 6 * mergedRunCount
	if active := b.state.Load().getActive(); active != nil {
		return computeUrgency(len(active.runs), startRunCount, maxRunCount)
	}
	return 0
}

// changeState publishes a modified copy of the state. The caller holds mutex.
func (b *writeBuffer) changeState(change func(*bufferState)) {
	state := *b.state.Load()
	state.views = slices.Clone(state.views)
	change(&state)
	b.state.Store(&state)
}

// commitBatch requires the batch's offsets to ascend strictly by key.
func (b *writeBuffer) commitBatch(batch *writeBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.getQueuedBytes() >= max(stallBytes, stallFactor*b.options.MemtableBytes) {
		b.options.Logger.Warn("storage engine stalls writes", "reason", "flushes are behind")
		b.flushEnded.Wait()
	}
	if active := b.state.Load().getActive(); active != nil && !hasRoom(active, batch) {
		b.freezeActive()
	}
	if b.state.Load().getActive() == nil {
		table, err := newMemtable(b.nextBytes, batch, b.pool)
		b.options.checkError("create memtable", err)
		b.changeState(func(state *bufferState) { state.views = slices.Insert(state.views, 0, memtableView{table: table}) })
	}
	b.changeState(func(state *bufferState) {
		active := state.getActive()
		for _, span := range batch.deleted {
			active.deleted = active.deleted.addSpan(deletedSpan{span.Span, uint32(active.table.usedBytes) + span.offset})
		}
		// Earlier views never read beyond their own lengths.
		for _, offset := range batch.largeOffsets {
			active.largeOffsets = append(active.largeOffsets, uint32(active.table.usedBytes)+offset)
		}
		active.runs = append(active.runs, sortedRun{offsets: active.table.appendBatch(batch)})
		active.recordCount, active.deletionCount = active.table.recordCount, active.table.statistics.deletionCount
		active.isHalfFull = active.table.getUsedFraction() > 0.5 || active.table.statistics.separatedBytes > maxSeparatedBytes/2
	})
	active := b.state.Load().getActive()
	b.pool.recordUse(active.table.memory, active.table.usedBytes)
	if findMergeStart(active.runs) >= 0 {
		b.mergeNeeded.Signal()
	}
}

func hasRoom(view *memtableView, batch *writeBatch) bool {
	isFullOfSeparatedValues := view.table.statistics.separatedBytes >= maxSeparatedBytes && view.table.hasMostlySeparatedValues()
	return view.table.hasRoom(batch) && len(view.deleted) < maxDeletedSpanCount && !isFullOfSeparatedValues
}

func (m *memtable) hasMostlySeparatedValues() bool {
	return m.statistics.separatedBytes > m.usedBytes/2
}

func (b *writeBuffer) getQueuedBytes() (byteCount int) {
	state := b.state.Load()
	for _, view := range state.views[len(state.views)-state.getQueuedCount():] {
		byteCount += view.table.usedBytes
	}
	return byteCount
}

// getBacklogBytes returns the size of the memtables that wait behind the one being flushed.
func (b *writeBuffer) getBacklogBytes() int {
	if !b.isBacklogged() {
		return 0
	}
	views := b.state.Load().views
	return b.getQueuedBytes() - views[len(views)-1].table.usedBytes
}

func (b *writeBuffer) waitForBacklogChange(previousBytes int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.getBacklogBytes() == previousBytes {
		b.queueChanged.Wait()
	}
	return b.getBacklogBytes()
}

func (b *writeBuffer) freezeActive() {
	switch table := b.state.Load().getActive().table; {
	case b.options.Space.IsSpaceLow():
		b.nextBytes = min(minMemtableBytes, b.options.MemtableBytes)
	case table.getUsedFraction() > 0.75:
		b.nextBytes = min(2*b.nextBytes, b.options.MemtableBytes)
	case table.getUsedFraction() < 0.25:
		b.nextBytes = min(max(b.nextBytes/2, minMemtableBytes), b.options.MemtableBytes)
	}
	b.changeState(func(state *bufferState) { state.frozenCount++ })
	b.queueChanged.Broadcast()
	b.flushNeeded.Signal()
}

// flush blocks until all committed batches are durable, or ctx is done.
func (b *writeBuffer) flush(ctx context.Context) {
	state := b.state.Load()
	flushedCount := state.flushedCount + len(state.views)
	defer context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.flushEnded.Broadcast()
	})()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestedCount = max(b.requestedCount, flushedCount)
	b.flushNeeded.Signal()
	for b.state.Load().flushedCount < flushedCount && ctx.Err() == nil {
		b.flushEnded.Wait()
	}
}

// flushMemtables runs until close. It freezes a requested memtable only once it is the
// next, so the requests during one flush share another.
func (b *writeBuffer) flushMemtables(writeMemtable func(memtableView)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for !b.isClosed {
		switch state := b.state.Load(); {
		case state.getQueuedCount() > 0:
			memory := state.views[len(state.views)-1].table.memory
			b.runUnlocked(func() { writeMemtable(state.views[len(state.views)-1]) })
			b.changeState(func(state *bufferState) {
				state.views = slices.Delete(state.views, len(state.views)-1, len(state.views))
				state.flushedCount++
			})
			b.pool.retireMemory(memory, b.options.MemtableBytes)
			b.flushEnded.Broadcast()
			b.queueChanged.Broadcast()
		case state.flushedCount < b.requestedCount:
			b.freezeActive()
		default:
			b.flushNeeded.Wait()
		}
	}
}

// mergeRuns bounds the runs of the active memtable, until close.
func (b *writeBuffer) mergeRuns(pacer pacer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for !b.isClosed {
		active := b.state.Load().getActive()
		if active == nil || findMergeStart(active.runs) < 0 {
			b.mergeNeeded.Wait()
			continue
		}
		var merged sortedRun
		start := findMergeStart(active.runs)
		b.runUnlocked(func() { merged = mergeRuns(active.table, active.runs[start:][:mergedRunCount], pacer.startJob()) })
		b.changeState(func(state *bufferState) {
			for index, view := range state.views {
				if view.table == active.table {
					state.views[index].runs = slices.Concat(view.runs[:start], []sortedRun{merged}, view.runs[start+mergedRunCount:])
				}
			}
		})
	}
}

func (b *writeBuffer) runUnlocked(work func()) {
	b.mutex.Unlock()
	defer b.mutex.Lock()
	work()
}
