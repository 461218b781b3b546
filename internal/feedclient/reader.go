// Package feedclient is the Go client's part of change feeds: their registration, and the merge of
// the partitions' change logs.
//
// A Reader divides its range into sources, each of which is read from one partition. A source follows its keys
// to a parent for the time before a split, and is divided again after it. The Reader's position is therefore
// one timestamp, which stays valid through any change of partitions, replicas and leaders.
//
// Invariant: a record is delivered only while its source has the lowest position of all. An empty source counts
// with the position of its next query, so nothing overtakes a change that is still to be fetched.
package feedclient

import (
	"container/heap"
	"context"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// MaxEventBytes is the size beyond which a transaction continues in another Event.
	MaxEventBytes = 1 << 20
	// resolvedIntervalBytes spaces the resolved events of a reader that is catching up.
	resolvedIntervalBytes = 1 << 20
)

// Event is a transaction, a part of one, or, without Changes, a resolved timestamp.
type Event struct {
	Timestamp     int64
	TransactionID api.TransactionID
	Changes       []changes.Change
	// IsPartial is set if the next Event continues the transaction.
	IsPartial bool
}

// Config describes what a Reader reads.
type Config struct {
	Platform   platform.Platform
	Router     *router.Router
	Feed       *api.Feed
	Start, End []byte
	// The Reader returns the commits in (After, Until].
	After, Until int64
	// BufferBytes bounds the fetched changes that await their delivery.
	BufferBytes int
	// PollInterval, if not 0, replaces the default for the sources that have caught up.
	PollInterval time.Duration
	// HandleFork, if not nil, gets each api.ChangePage.Fork, also nil, before any change of its page. Its error ends the Reader.
	HandleFork func(partitionID uint64, fork *api.Fork) error
}

// Reader merges the change logs of a key range. It is not safe for concurrent use.
type Reader struct {
	Config
	sources sourceHeap

	// resolvedTimestamp is that of the last resolved Event, and lastTimestamp that of the last transaction.
	resolvedTimestamp, lastTimestamp int64
	// unresolvedBytes were delivered since the last resolved Event.
	unresolvedBytes int
	isInTransaction bool
	// polledPhaseCount counts the phases that were polled since the last resolved Event.
	polledPhaseCount int

	schedule           pollSchedule
	maxClock           int64
	loopCountsByNodeID map[uint64]uint64
}

// NewReader looks up the partitions of the range.
func NewReader(ctx context.Context, config Config) (*Reader, error) {
	r := &Reader{Config: config, resolvedTimestamp: config.After, loopCountsByNodeID: map[uint64]uint64{}}
	var err error
	r.sources, err = r.lookUpSources(ctx, config.Start, config.End, queryPosition{Position: changes.NewPositionAfter(config.After)})
	return r, err
}

// AdvanceClocks makes the next polls advance the partitions to timestamp, which a partition outside the range has reached.
func (r *Reader) AdvanceClocks(timestamp int64) { r.maxClock = max(r.maxClock, timestamp) }

// IsDone reports whether Until is resolved.
func (r *Reader) IsDone() bool { return r.resolvedTimestamp >= r.Until }

// ReadEvent waits for the next Event. It must not be called after an error, or once IsDone holds.
func (r *Reader) ReadEvent(ctx context.Context) (Event, error) {
	for {
		first := r.sources[0]
		timestamp := min(first.getPosition().Timestamp-1, r.Until)
		// Clocks that are ahead of the wall time stand still. A repeated timestamp then shows that nothing is pending.
		isHeartbeat := r.polledPhaseCount >= phaseCount && timestamp == r.resolvedTimestamp && timestamp >= r.maxClock
		isResolvable := !r.isInTransaction && (timestamp > r.resolvedTimestamp || isHeartbeat) && timestamp >= r.lastTimestamp
		if isResolvable && (first.isEmpty() || timestamp == r.Until || r.unresolvedBytes >= resolvedIntervalBytes) {
			r.resolvedTimestamp, r.unresolvedBytes, r.polledPhaseCount = timestamp, 0, 0
			return Event{Timestamp: timestamp}, nil
		}
		if !first.isEmpty() {
			return r.readTransaction(ctx, first.getPosition())
		}
		if err := r.fetchPages(ctx); err != nil {
			return Event{}, err
		}
	}
}

// readTransaction collects the records of the transaction at position, until all sources have passed it.
func (r *Reader) readTransaction(ctx context.Context, position changes.Position) (event Event, err error) {
	const typicalChangeCount = 4
	event = Event{Timestamp: position.Timestamp, TransactionID: position.TransactionID, Changes: make([]changes.Change, 0, typicalChangeCount)}
	byteCount := 0
	for err == nil && !event.IsPartial && r.sources[0].getPosition().CompareTransactions(position) == 0 {
		switch first := r.sources[0]; {
		case first.isEmpty():
			err = r.fetchPages(ctx)
		case byteCount >= min(MaxEventBytes, r.BufferBytes):
			event.IsPartial = true
		default:
			byteCount += len(first.head.Body)
			event.Changes, err = first.takeRecord(event.Changes)
			heap.Fix(&r.sources, 0)
		}
	}
	r.lastTimestamp, r.isInTransaction = position.Timestamp, event.IsPartial
	r.unresolvedBytes += byteCount
	return event, err
}
