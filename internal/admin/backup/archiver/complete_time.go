package archiver

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

const (
	// maxTimestampLead is how far a timestamp is ahead of the time of its resolution, unless the clocks were ahead.
	maxTimestampLead = time.Second
	// maxPendingRoundCount covers the time in which one shard's timestamp reaches the others.
	maxPendingRoundCount = 64
)

// completeTimeLimiter corrects the progress while timestamps are ahead of the wall time. A commit that one shard has
// archived is then restorable only once all shards have reached its timestamp, however recently they have polled.
type completeTimeLimiter struct {
	// pending holds, for each round, the lowest CompleteTime, and the highest Timestamp, which bounds the commits before it.
	pending []*api.ShardProgress
	// limit is the CompleteTime of the latest round that all shards have passed.
	limit int64
}

// limitCompleteTimes takes the progress of each round in turn.
func (l *completeTimeLimiter) limitCompleteTimes(shards []*api.ShardProgress) {
	lowest := (&admin.BackupStatus{Shards: shards}).GetArchived()
	round, isAhead := &api.ShardProgress{CompleteTime: lowest.CompleteTime}, false
	for _, shard := range shards {
		round.Timestamp = max(round.Timestamp, shard.Timestamp)
		isAhead = isAhead || shard.Timestamp-shard.CompleteTime > int64(maxTimestampLead)
	}
	if !isAhead || l.limit == 0 {
		l.pending, l.limit = nil, lowest.CompleteTime
		return
	}
	l.pending = append(l.pending[:min(len(l.pending), maxPendingRoundCount-1)], round)
	for len(l.pending) > 0 && l.pending[0].Timestamp <= lowest.Timestamp {
		l.limit, l.pending = l.pending[0].CompleteTime, l.pending[1:]
	}
	for _, shard := range shards {
		shard.CompleteTime = min(shard.CompleteTime, l.limit)
	}
}
