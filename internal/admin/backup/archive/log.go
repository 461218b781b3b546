package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

// prefetchCount hides the latency of remote storage, since a shard has 43,000 log objects per day.
const prefetchCount = 16

// shardLog is the listing of one shard's log.
type shardLog struct {
	// objects cover the timestamps from the start up to end, without a gap.
	objects []*api.LogSpan
	end     int64
	// lastTimestamp exceeds end if objects follow a gap.
	lastTimestamp int64
}

func (a *Archive) listLog(ctx context.Context, generationID int64, shard uint32, start int64) (log shardLog, err error) {
	log.end, log.lastTimestamp = start, start
	err = a.listNumbers(ctx, getLogDirectory(generationID, shard), 2, func(_ string, numbers []int64) {
		after, until := numbers[0], numbers[1]
		if log.lastTimestamp = max(log.lastTimestamp, until); after <= log.end && until > log.end {
			log.objects, log.end = append(log.objects, &api.LogSpan{GenerationId: generationID, Shard: shard, After: after, Until: until}), until
		}
	})
	return log, err
}

// ReadLog passes each record of span to visit once, in timestamp order. Only a nil result shows that they were intact.
func (a *Archive) ReadLog(ctx context.Context, span *api.LogSpan, visit func(*changes.Record) error) error {
	log, err := a.listLog(ctx, span.GenerationId, span.Shard, span.After)
	if err != nil {
		return err
	}
	if log.end < span.Until {
		return fmt.Errorf("%w: %s has a gap after %s", ErrDamaged, getLogDirectory(span.GenerationId, span.Shard), FormatTimestamp(log.end))
	}
	count := 0
	for after := span.After; after < span.Until; count++ {
		after = log.objects[count].Until
	}
	after := span.After
	for stored, object := range a.openLogObjects(ctx, log.objects[:count]) {
		err := a.readObject(ctx, object, func(block []byte) (err error) {
			var record changes.Record
			for len(block) > 0 && err == nil {
				if record, block, err = changes.DecodeRecord(block); err == nil && record.Timestamp > after && record.Timestamp <= span.Until {
					err = visit(&record)
				}
			}
			return err
		})
		if errors.Is(err, ErrDamaged) {
			return fmt.Errorf("%w; its shard is intact up to --as-of %s", err, FormatTimestamp(after))
		} else if err != nil {
			return err
		}
		after = stored.Until
	}
	return nil
}

// openLogObjects yields the objects of spans in order, and opens the next ones meanwhile.
func (a *Archive) openLogObjects(ctx context.Context, spans []*api.LogSpan) iter.Seq2[*api.LogSpan, *openedObject] {
	return func(yield func(*api.LogSpan, *openedObject) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var pending []chan *openedObject
		defer func() {
			cancel()
			for _, result := range pending {
				(<-result).closeContent()
			}
		}()
		for index, span := range spans {
			for next := index + len(pending); next < min(index+prefetchCount, len(spans)); next++ {
				result := make(chan *openedObject, 1)
				pending = append(pending, result)
				go func() { result <- a.openObject(ctx, GetLogName(spans[next])) }()
			}
			object := <-pending[0]
			if pending = pending[1:]; !yield(span, object) {
				return
			}
		}
	}
}
