package storage

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
)

// applyRetentionTick advances the watermark. An ID expires only after both the
// monotonic and the wall clock have advanced by the retention, so a clock jump
// cannot expire an outcome early.
func (p *Partition) applyRetentionTick(tick *api.RetentionTick, now time.Duration) {
	state := p.State
	p.RetentionTickTime = now
	state.Marks = slices.DeleteFunc(state.Marks, func(mark *api.RetentionMark) bool {
		// Every tick bounds the mark. A watermark in the future, which refuses all new
		// transactions, thus needs a clock that is ahead for the whole retention.
		mark.Age += tick.Elapsed
		mark.StartTime = min(mark.StartTime, tick.WallTime-mark.Age)
		if mark.Age < tick.Retention {
			return false
		}
		state.Watermark = max(state.Watermark, mark.StartTime)
		return true
	})
	state.Marks = append(state.Marks, &api.RetentionMark{StartTime: min(tick.WallTime-1, state.LatestStartTime) + 1})
}

func (p *Partition) makeOutcomeSpan(endTime int64) engine.Span {
	first, last := api.NewTransactionID(p.State.PurgedBefore, 0, 0), api.NewTransactionID(endTime, 0, 0)
	return engine.Span{Start: p.makeKey(kindOutcome, first[:]), End: p.makeKey(kindOutcome, last[:])}
}

func (p *Partition) purgeOutcomes(endTime int64) {
	if endTime > p.State.PurgedBefore {
		p.store.deleteSpan(p.makeOutcomeSpan(endTime))
		p.State.PurgedBefore = endTime
	}
}

// PlanPurge selects about maxCount of the oldest outcomes before limit, which
// must be above State.PurgedBefore. It returns the start time at which they end,
// and the other partitions that would ask for them if still prepared.
func (p *Partition) PlanPurge(limit int64, maxCount int) (endTime int64, peerIDs []uint64) {
	iterator := p.store.newIterator(p.makeOutcomeSpan(limit))
	defer iterator.Close()
	endTime = limit
	meter := p.StartMeter()
	for count := 0; iterator.Next(); count++ {
		key := iterator.Key()
		id := api.TransactionID(key[len(key)-api.TransactionIDBytes:])
		if (count >= maxCount || meter.GetBytes() >= maxVisitedBytes) && id.StartTime() > p.State.PurgedBefore {
			endTime = id.StartTime()
			break
		}
		if outcome := api.MustUnmarshal(iterator.Value(), &api.Outcome{}); !outcome.IsCommitted() {
			continue
		} else if id.HomePartitionID() == p.id {
			peerIDs = append(peerIDs, outcome.Participants...)
		} else {
			peerIDs = append(peerIDs, id.HomePartitionID())
		}
	}
	slices.Sort(peerIDs)
	return endTime, slices.DeleteFunc(slices.Compact(peerIDs), func(id uint64) bool { return id == p.id })
}
