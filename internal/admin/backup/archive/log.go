package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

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
	for after, index := span.After, 0; after < span.Until; index++ {
		err := a.readBlocks(ctx, GetLogName(log.objects[index]), func(block []byte) (err error) {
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
		after = log.objects[index].Until
	}
	return nil
}
