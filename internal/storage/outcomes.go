package storage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

const (
	// maxPreloadedCount bounds the outcomes that Load adds to the filter.
	maxPreloadedCount = 4096
	// maxSpareOutcomeBytes bounds the bodies for which a partition keeps memory between flushes.
	maxSpareOutcomeBytes = 8 << 10
)

// Outcomes holds how each of a partition's transactions ended, until the retention has passed.
type Outcomes struct {
	// RetentionTickTime is when the last retention tick was applied, on this process's
	// monotonic clock. A restart only postpones an expiry.
	RetentionTickTime time.Duration

	keySpace
	// Outcomes changes ExpiryTimestamp, Marks, PurgedBefore, LatestStartTime, InheritedStartTime,
	// AbortFence and TemporaryAbortCount of state.
	state  *logpb.PartitionState
	buffer outcomeBuffer
	// maxUnfilteredTime bounds the start times of the outcomes that the store's filter lacks.
	maxUnfilteredTime int64
}

// outcomeBuffer holds a partition's outcomes since its last flush.
type outcomeBuffer struct {
	unsaved []unsavedOutcome
	bodies  []byte
	// filteredCount is the number of unsaved outcomes that the store's filter has.
	filteredCount int
}

// unsavedOutcome has the body [start, end) of outcomeBuffer.bodies.
type unsavedOutcome struct {
	id         api.TransactionID
	start, end uint32
}

func (b *outcomeBuffer) getBody(outcome unsavedOutcome) []byte {
	return b.bodies[outcome.start:outcome.end]
}

// addOutcome is called at most once for each id.
func (o *Outcomes) addOutcome(id api.TransactionID, outcome *api.Outcome) {
	if id.StartTime() < o.state.PurgedBefore {
		return
	}
	o.state.LatestStartTime = max(o.state.LatestStartTime, id.StartTime())
	buffer, start := &o.buffer, len(o.buffer.bodies)
	buffer.bodies = appendOutcomeBody(buffer.bodies, id, outcome)
	buffer.unsaved = append(buffer.unsaved, unsavedOutcome{id, uint32(start), uint32(len(buffer.bodies))})
	o.store.bufferedBytes += len(id) + len(buffer.bodies) - start
}

// updateOutcomeFilter is deferred until a flush or a lookup, since the cache misses of
// consecutive additions overlap.
func (o *Outcomes) updateOutcomeFilter() {
	for _, outcome := range o.buffer.unsaved[o.buffer.filteredCount:] {
		o.store.outcomeFilter.addOutcome(o.id, outcome.id)
	}
	o.buffer.filteredCount = len(o.buffer.unsaved)
}

// saveOutcomes is part of a flush.
func (o *Outcomes) saveOutcomes() {
	o.updateOutcomeFilter()
	buffer := &o.buffer
	slices.SortFunc(buffer.unsaved, func(a, b unsavedOutcome) int { return cmp.Compare(b.id.StartTime(), a.id.StartTime()) })
	for remaining := buffer.unsaved; len(remaining) > 0; {
		key, value, count := o.encodeBlock(remaining)
		o.store.set(key, value)
		remaining = remaining[count:]
	}
	if *buffer = (outcomeBuffer{unsaved: buffer.unsaved[:0], bodies: buffer.bodies[:0]}); cap(buffer.bodies) > maxSpareOutcomeBytes {
		*buffer = outcomeBuffer{}
	}
}

// preloadOutcomeFilter adds the stored outcomes whose start times are ahead of the partition's
// clock. Otherwise one such ID would make each new transaction read the engine.
func (o *Outcomes) preloadOutcomeFilter() {
	clock := o.state.Clock
	if o.maxUnfilteredTime <= clock {
		return
	}
	scan := outcomeScan{o.store.engine, o.listOutcomeSpans(clock+1, math.MaxInt64)}
	isDone := scan.visitPage(maxPreloadedCount, maxVisitedBytes, func(id api.TransactionID, _ *api.Outcome, _ bool) {
		o.store.outcomeFilter.addOutcome(o.id, id)
	})
	if isDone {
		o.maxUnfilteredTime = clock
	}
}

// BoundCommittedStartTimes returns a time that the start time of no commit exceeds. It ignores
// the refusals of IDs that start after wallTime, unless there are too many such outcomes to read.
func (o *Outcomes) BoundCommittedStartTimes(wallTime int64) int64 {
	bound := max(wallTime, o.state.PurgedBefore)
	if o.state.LatestStartTime <= bound {
		return o.state.LatestStartTime
	}
	scan := outcomeScan{o.store.engine, o.listOutcomeSpans(bound+1, math.MaxInt64)}
	raiseBound := func(id api.TransactionID, outcome *api.Outcome, _ bool) {
		if outcome.IsCommitted() {
			bound = max(bound, id.StartTime())
		}
	}
	if !scan.visitPage(maxPreloadedCount, maxVisitedBytes, raiseBound) {
		return o.state.LatestStartTime
	}
	for _, outcome := range o.buffer.unsaved {
		if outcome.id.StartTime() > bound {
			raiseBound(outcome.id, decodeOutcomeBody(outcome.id, o.buffer.getBody(outcome)), false)
		}
	}
	return bound
}

// Get returns the recorded outcome of id, or nil. For a recent transaction without
// one, it seldom reads the engine.
func (o *Outcomes) Get(id api.TransactionID) *api.Outcome {
	switch startTime := id.StartTime(); {
	case startTime < o.state.PurgedBefore:
		return o.getSingleOutcome(kindKeptOutcome, id)
	case startTime > o.state.LatestStartTime:
		return nil
	case startTime > o.maxUnfilteredTime:
		if o.updateOutcomeFilter(); !o.store.outcomeFilter.mayContain(o.id, id) {
			return nil
		}
	}
	for _, outcome := range slices.Backward(o.buffer.unsaved) {
		if outcome.id == id {
			return decodeOutcomeBody(id, o.buffer.getBody(outcome))
		}
	}
	if outcome := cmp.Or(o.findInBlocks(id), o.getTemporaryAbort(id)); outcome != nil {
		return outcome
	}
	return o.getSingleOutcome(kindOutcome, id)
}

func (o *Outcomes) getSingleOutcome(kind byte, id api.TransactionID) *api.Outcome {
	encoded, found := o.store.get(o.makeKey(kind, id[:]))
	if !found {
		return nil
	}
	return api.MustUnmarshal(encoded, &api.Outcome{})
}

// findInBlocks needs no flush, since a block is in the store's buffer only during one.
func (o *Outcomes) findInBlocks(id api.TransactionID) *api.Outcome {
	iterator := meteredIterator{o.store.engine.NewIterator(o.makeOutcomeSpan(kindOutcomeBlock, id.StartTime(), id.StartTime()|blockWindowMask)), o.store}
	defer iterator.Close()
	for iterator.Next() {
		if getBlockMinStartTime(iterator.Key()) > id.StartTime() {
			continue
		}
		for storedID, body := range listBlockBodies(iterator.Key(), iterator.Value()) {
			if storedID == id {
				return decodeOutcomeBody(id, body)
			}
		}
	}
	return nil
}

// makeOutcomeSpan returns the keys of kind whose IDs have start times in [minTime, maxTime].
func (o *Outcomes) makeOutcomeSpan(kind byte, minTime, maxTime int64) engine.Span {
	// The start times are not negative, and compare as unsigned numbers.
	first, end := api.NewTransactionID(minTime, 0, 0), api.NewTransactionID(maxTime+1, 0, 0)
	return engine.Span{Start: o.makeKey(kind, first[:]), End: o.makeKey(kind, end[:])}
}

// listOutcomeSpans covers the outcomes with start times in [minTime, maxTime], and some
// others in blocks. It omits the kept ones.
func (o *Outcomes) listOutcomeSpans(minTime, maxTime int64) []engine.Span {
	spans := []engine.Span{o.makeOutcomeSpan(kindOutcomeBlock, minTime, maxTime|blockWindowMask), o.makeOutcomeSpan(kindOutcome, minTime, maxTime)}
	if o.mayHaveTemporaryAborts() {
		spans = append(spans, o.makeOutcomeSpan(kindTemporaryAbort, minTime, maxTime))
	}
	return spans
}

// outcomeScan reads flushed outcomes in pages, on any goroutine.
type outcomeScan struct {
	reader engine.Reader
	// spans are the keys that remain.
	spans []engine.Span
}

// visitPage ends at the first key after maxCount outcomes or maxBytes of values.
func (s *outcomeScan) visitPage(maxCount, maxBytes int, visit func(id api.TransactionID, outcome *api.Outcome, isKept bool)) (isDone bool) {
	for count, byteCount := 0, 0; len(s.spans) > 0; s.spans = s.spans[1:] {
		iterator := s.reader.NewIterator(s.spans[0])
		for iterator.Next() {
			if count > 0 && (count >= maxCount || byteCount >= maxBytes) {
				s.spans[0].Start = slices.Clone(iterator.Key())
				iterator.Close()
				return false
			}
			key, value := iterator.Key(), iterator.Value()
			byteCount += len(value)
			for id, outcome := range DecodeOutcomes(key, value) {
				count++
				visit(id, outcome, getKind(key) == kindKeptOutcome)
			}
		}
		iterator.Close()
	}
	return true
}
