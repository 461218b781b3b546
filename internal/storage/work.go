package storage

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// The size of a request or entry does not bound its work: a delete of a few bytes
// can copy a value of 1 MiB to an undo record. The store therefore meters what it
// reads. Reads end at a limit on the meter, and the leader measures an entry before
// it proposes it. See journal/bounded-work.md.

const (
	// pointReadBytes is charged per point read, which takes about as long as copying
	// that many bytes from the engine.
	pointReadBytes = 512
	// undoRecordBytes is charged likewise per decoded undo record, of which a key can have very many.
	undoRecordBytes = 128
	// maxVisitedBytes ends a scan or a purge plan that reads much and yields little.
	maxVisitedBytes = 4 << 20
	// byteDuration converts the duration of a slow read to bytes, so that 4 MiB take about
	// 20 ms. The size of a value bounds neither the blocks that the engine decompresses for it
	// nor the wait for the disk.
	byteDuration = 5 * time.Nanosecond
)

// readClock returns the monotonic time, on any goroutine. If it is nil, reads take no time.
type readClock func() time.Duration

// measureRead calls read, which returns the size of its value, and returns the bytes to charge.
func (c readClock) measureRead(read func() (valueBytes int)) (chargedBytes int) {
	var valueBytes int
	duration := c.measureDuration(func() { valueBytes = read() })
	return max(valueBytes+pointReadBytes, int(duration/byteDuration))
}

func (c readClock) measureDuration(work func()) time.Duration {
	if c == nil {
		work()
		return 0
	}
	startTime := c()
	work()
	return c() - startTime
}

// SetClock makes the meters charge each slow read by its duration, and the buffer grow only while
// its flushes are fast. clock must be safe for concurrent use.
func (s *Store) SetClock(clock func() time.Duration) {
	s.clock, s.flushBytes = clock, min(minFlushBytes, s.bufferLimit)
}

// Meter measures the reads of a store since StartMeter.
type Meter struct {
	store      *Store
	startBytes int
}

// StartMeter returns a meter at 0. It is valid until the end of the loop's callback.
func (s *Store) StartMeter() Meter { return Meter{s, s.readBytes} }

// StartMeter calls that of the partition's store.
func (r *Rows) StartMeter() Meter { return r.store.StartMeter() }

// GetBytes returns the size of the values read, plus an overhead per point read. A slow point
// read counts by its duration.
func (m Meter) GetBytes() int { return m.store.readBytes - m.startBytes }

type meteredIterator struct {
	engine.Iterator
	store *Store
}

func (i meteredIterator) Value() []byte {
	value := i.Iterator.Value()
	i.store.readBytes += len(value)
	return value
}

// ReplacesMoreThan reports whether committing the puts and deletes among the writes of
// transaction id would read more than maxBytes: the unresolved intents of their keys, its own
// included, and their rows if hasPin. It reads about that much at most. id holds the locks.
func (r *Rows) ReplacesMoreThan(maxBytes int, id []byte, writes []*api.Mutation, hasPin bool) bool {
	layers := r.intents.listLayers(View{TransactionID: id})
	if len(layers) == 0 && !hasPin || len(writes)*(len(layers)+1)*api.MaxValueBytes <= maxBytes {
		return false
	}
	meter := r.StartMeter()
	for _, write := range writes {
		if write.Kind == api.MutationKind_MUTATION_KIND_ADD {
			continue
		}
		if hasPin {
			r.store.get(makeRowKey(r.table, write.Key))
		}
		for index := 0; index < len(layers) && meter.GetBytes() <= maxBytes; index++ {
			r.intents.getIntent(layers[index], write.Key)
		}
		if meter.GetBytes() > maxBytes {
			return true
		}
	}
	return false
}

// PlanIntentResolution returns the size of an intent resolution that moves about maxBytes and, under a
// pin, also copies about maxBytes to undo records at most. mayBeWritten selects the keys
// that an earlier, unapplied entry may resolve. They do not count toward the result,
// which would otherwise extend to rows that were not measured.
func (r *Rows) PlanIntentResolution(maxBytes int, mayBeWritten func(key []byte) bool) (resolveBytes int) {
	span, _ := r.intents.makeIntentSpan(r.intents.getOldestCommittedOwner(), nil, nil)
	iterator := r.store.newIterator(span)
	defer iterator.Close()
	meter := r.StartMeter()
	for movedBytes, replacedBytes := 0, 0; max(movedBytes, replacedBytes) < maxBytes && meter.GetBytes() < maxVisitedBytes && iterator.Next(); {
		write := decodeIntent(iterator.Key()[intentPrefixLength:], iterator.Value())
		row, _ := r.store.get(makeRowKey(r.table, write.Key))
		movedBytes, replacedBytes = movedBytes+getIntentResolutionBytes(write), replacedBytes+len(row)
		if !mayBeWritten(write.Key) {
			resolveBytes += getIntentResolutionBytes(write)
		}
	}
	return max(resolveBytes, 1)
}

// PlanUndoTrim returns how many undo records, up to maxCount, a trim may visit under a
// pin, so that it reads about maxBytes at most.
func (h *History) PlanUndoTrim(maxCount, maxBytes int) int {
	span := h.makeUndoSpan(nil, h.state.Partition.End)
	span.Start = h.state.UndoCursor
	iterator := h.store.newIterator(span)
	defer iterator.Close()
	for count, byteCount := 1, 0; count < maxCount && iterator.Next(); count++ {
		if byteCount += len(iterator.Value()); byteCount >= maxBytes {
			return count
		}
	}
	return maxCount
}
