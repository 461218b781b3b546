package changelog

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// segmentsPerLimit is the number of segments into which the retention and the byte limit are divided.
// A log exceeds either by up to one segment.
const segmentsPerLimit = 8

// minSplitCount splits outlast a trim, so that a query with a stale route gets RANGE_CHANGED instead of
// EXPIRED. A reader of format version 4 reports the latter without refreshing its route.
const minSplitCount = 32

// getLimits returns the highest limits of the registered feeds.
func (l *Log) getLimits() (retention int64, maxBytes uint64) {
	for _, registration := range l.partition.ChangeLog.GetFeeds() {
		retention, maxBytes = max(retention, registration.Feed.Retention), max(maxBytes, registration.Feed.MaxPartitionBytes)
	}
	return retention, maxBytes
}

// getLastSegment returns nil for an empty log.
func (l *Log) getLastSegment() *logpb.ChangeSegment {
	if segments := l.partition.ChangeLog.GetSegments(); len(segments) > 0 {
		return segments[len(segments)-1]
	}
	return nil
}

func (l *Log) addToSegment(byteCount uint64) {
	retention, maxBytes := l.getLimits()
	segment, clock := l.getLastSegment(), l.partition.Clock
	if segment == nil || segment.ByteCount > maxBytes/segmentsPerLimit || clock-segment.FirstClock > retention/segmentsPerLimit {
		segment = &logpb.ChangeSegment{FirstClock: clock}
		l.partition.ChangeLog.Segments = append(l.partition.ChangeLog.Segments, segment)
	}
	segment.LastClock = clock
	segment.ByteCount += byteCount
}

// GetByteCount returns the size of the log before compression.
func (l *Log) GetByteCount() (byteCount uint64) {
	for _, segment := range l.partition.ChangeLog.GetSegments() {
		byteCount += segment.ByteCount
	}
	return byteCount
}

// PlanTrim returns the timestamp up to which no feed needs the changes, or 0. With needsSpace that includes the
// oldest segment. The retention must have passed by both clocks, so a wrong wall clock only postpones a trim.
func (l *Log) PlanTrim(wallTime int64, now time.Duration, needsSpace bool) (timestamp int64) {
	retention, maxBytes := l.getLimits()
	laterBytes, previousTimes := l.GetByteCount(), l.observationTimes
	l.observationTimes = make(map[int64]time.Duration)
	for index, segment := range l.partition.ChangeLog.GetSegments() {
		observationTime := cmp.Or(previousTimes[segment.LastClock], now)
		l.observationTimes[segment.LastClock] = observationTime
		age := min(wallTime-segment.LastClock, int64(now-observationTime))
		if laterBytes -= segment.ByteCount; laterBytes >= maxBytes || age > retention || needsSpace && index == 0 {
			timestamp = segment.LastClock
		}
	}
	return timestamp
}

// ApplyTrim deletes the changes up to timestamp.
func (l *Log) ApplyTrim(timestamp int64) {
	state := l.partition.ChangeLog
	if !l.IsEnabled() {
		return
	}
	state.TrimmedTimestamp = max(state.TrimmedTimestamp, timestamp)
	state.Segments = slices.DeleteFunc(state.Segments, func(segment *logpb.ChangeSegment) bool { return segment.LastClock <= timestamp })
	for len(state.Splits) > minSplitCount && state.Splits[0].Timestamp <= timestamp {
		state.Splits = state.Splits[1:]
	}
	l.deleteBlocksBefore(changes.NewPositionAfter(timestamp))
}
