package storage

import (
	"cmp"
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

const (
	// OutcomeFormatVersion is the first whose builds all read blocks of outcomes. A build
	// that does not would take their commits for aborted. Blocks are read at any version.
	OutcomeFormatVersion = 3
	// KeptOutcomeFormatVersion is the first with kept outcomes.
	KeptOutcomeFormatVersion = 2
	// maxPreloadedCount bounds the outcomes that Load adds to the filter.
	maxPreloadedCount = 4096
	// maxSpareOutcomeBytes bounds the bodies for which a partition keeps memory between flushes.
	maxSpareOutcomeBytes = 8 << 10
)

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
func (p *Partition) addOutcome(id api.TransactionID, outcome *api.Outcome) {
	if id.StartTime() < p.State.PurgedBefore {
		return
	}
	p.State.LatestStartTime = max(p.State.LatestStartTime, id.StartTime())
	buffer, start := &p.outcomes, len(p.outcomes.bodies)
	buffer.bodies = appendOutcomeBody(buffer.bodies, id, outcome)
	buffer.unsaved = append(buffer.unsaved, unsavedOutcome{id, uint32(start), uint32(len(buffer.bodies))})
	p.store.bufferedBytes += len(id) + len(buffer.bodies) - start
}

// updateOutcomeFilter is deferred until a flush or a lookup, since the cache misses of
// consecutive additions overlap.
func (p *Partition) updateOutcomeFilter() {
	for _, outcome := range p.outcomes.unsaved[p.outcomes.filteredCount:] {
		p.store.outcomeFilter.addOutcome(p.id, outcome.id)
	}
	p.outcomes.filteredCount = len(p.outcomes.unsaved)
}

// saveOutcomes is part of a flush.
func (p *Partition) saveOutcomes() {
	p.updateOutcomeFilter()
	buffer := &p.outcomes
	if p.store.GetFormatVersion() < OutcomeFormatVersion {
		for _, outcome := range buffer.unsaved {
			p.store.set(p.makeKey(kindOutcome, outcome.id[:]), api.MustMarshal(decodeOutcomeBody(outcome.id, buffer.getBody(outcome))))
		}
	} else {
		slices.SortFunc(buffer.unsaved, func(a, b unsavedOutcome) int { return cmp.Compare(b.id.StartTime(), a.id.StartTime()) })
		for remaining := buffer.unsaved; len(remaining) > 0; {
			key, value, count := p.encodeBlock(remaining)
			p.store.set(key, value)
			remaining = remaining[count:]
		}
	}
	if *buffer = (outcomeBuffer{unsaved: buffer.unsaved[:0], bodies: buffer.bodies[:0]}); cap(buffer.bodies) > maxSpareOutcomeBytes {
		*buffer = outcomeBuffer{}
	}
}

// preloadOutcomeFilter adds the stored outcomes whose start times are ahead of the partition's
// clock. Otherwise one such ID would make each new transaction read the engine.
func (p *Partition) preloadOutcomeFilter() {
	clock := p.State.Clock
	if p.maxUnfilteredTime <= clock {
		return
	}
	scan := outcomeScan{p.store.engine, p.listOutcomeSpans(clock+1, math.MaxInt64)}
	isDone := scan.visitPage(maxPreloadedCount, maxVisitedBytes, func(id api.TransactionID, _ *api.Outcome, _ bool) {
		p.store.outcomeFilter.addOutcome(p.id, id)
	})
	if isDone {
		p.maxUnfilteredTime = clock
	}
}

// BoundCommittedStartTimes returns a time that the start time of no commit exceeds. It ignores
// the refusals of IDs that start after wallTime, unless there are too many such outcomes to read.
func (p *Partition) BoundCommittedStartTimes(wallTime int64) int64 {
	bound := max(wallTime, p.State.PurgedBefore)
	if p.State.LatestStartTime <= bound {
		return p.State.LatestStartTime
	}
	scan := outcomeScan{p.store.engine, p.listOutcomeSpans(bound+1, math.MaxInt64)}
	raiseBound := func(id api.TransactionID, outcome *api.Outcome, _ bool) {
		if outcome.IsCommitted() {
			bound = max(bound, id.StartTime())
		}
	}
	if !scan.visitPage(maxPreloadedCount, maxVisitedBytes, raiseBound) {
		return p.State.LatestStartTime
	}
	for _, outcome := range p.outcomes.unsaved {
		if outcome.id.StartTime() > bound {
			raiseBound(outcome.id, decodeOutcomeBody(outcome.id, p.outcomes.getBody(outcome)), false)
		}
	}
	return bound
}

// GetOutcome returns the recorded outcome of id, or nil. For a recent transaction without
// one, it seldom reads the engine.
func (p *Partition) GetOutcome(id api.TransactionID) *api.Outcome {
	switch startTime := id.StartTime(); {
	case startTime < p.State.PurgedBefore:
		return p.getSingleOutcome(kindKeptOutcome, id)
	case startTime > p.State.LatestStartTime:
		return nil
	case startTime > p.maxUnfilteredTime:
		if p.updateOutcomeFilter(); !p.store.outcomeFilter.mayContain(p.id, id) {
			return nil
		}
	}
	for _, outcome := range slices.Backward(p.outcomes.unsaved) {
		if outcome.id == id {
			return decodeOutcomeBody(id, p.outcomes.getBody(outcome))
		}
	}
	if outcome := p.findInBlocks(id); outcome != nil {
		return outcome
	}
	return p.getSingleOutcome(kindOutcome, id)
}

func (p *Partition) getSingleOutcome(kind byte, id api.TransactionID) *api.Outcome {
	encoded, found := p.store.get(p.makeKey(kind, id[:]))
	if !found {
		return nil
	}
	return api.MustUnmarshal(encoded, &api.Outcome{})
}

// findInBlocks needs no flush, since a block is in the store's buffer only during one.
func (p *Partition) findInBlocks(id api.TransactionID) *api.Outcome {
	iterator := meteredIterator{p.store.engine.NewIterator(p.makeOutcomeSpan(kindOutcomeBlock, id.StartTime(), id.StartTime()|blockWindowMask)), p.store}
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
func (p *Partition) makeOutcomeSpan(kind byte, minTime, maxTime int64) engine.Span {
	// The start times are not negative, and compare as unsigned numbers.
	first, end := api.NewTransactionID(minTime, 0, 0), api.NewTransactionID(maxTime+1, 0, 0)
	return engine.Span{Start: p.makeKey(kind, first[:]), End: p.makeKey(kind, end[:])}
}

// listOutcomeSpans covers the outcomes with start times in [minTime, maxTime], and some
// others in blocks. It omits the kept ones.
func (p *Partition) listOutcomeSpans(minTime, maxTime int64) []engine.Span {
	return []engine.Span{p.makeOutcomeSpan(kindOutcomeBlock, minTime, maxTime|blockWindowMask), p.makeOutcomeSpan(kindOutcome, minTime, maxTime)}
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
