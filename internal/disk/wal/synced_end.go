package wal

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/disk/syncmarker"
)

const (
	// defaultTrailerSyncDelay is how long the log is idle before its trailer is synced. A log with
	// shorter gaps between its writes needs no such sync. See journal/log-tail.md.
	defaultTrailerSyncDelay = 10 * time.Millisecond
	// markerInterval is how far Options.SyncMarker may lag.
	markerInterval = time.Second
)

// recordSync precedes the acknowledgements of the last group. Beyond the segment's prepared capacity,
// a truncation removes the trailer and leaves a valid file size, so only the marker can show it.
func (l *Log) recordSync() error {
	l.trailerSyncTime = time.Now().Add(l.options.trailerSyncDelay)
	l.waiter.SignalAfter(l.options.trailerSyncDelay)
	if err := l.writeTrailerFile(); err != nil || l.active.endOffset <= l.active.preparedCapacity {
		return err
	}
	return l.advanceMarker()
}

func (l *Log) advanceMarker() error {
	l.markerMutex.Lock()
	defer l.markerMutex.Unlock()
	return l.options.SyncMarker.Advance(l.getSyncedEnd())
}

func (l *Log) getSyncedEnd() syncmarker.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return syncmarker.Position{FileNumber: l.syncedSequence, Offset: l.position.Load()}
}

// updateMarker advances the marker whenever the log has grown beyond openedEnd, until it is closed.
func (l *Log) updateMarker(openedEnd syncmarker.Position) {
	for {
		select {
		case <-time.After(markerInterval):
		case <-l.stop:
			return
		}
		if l.getSyncedEnd() != openedEnd {
			if err := l.advanceMarker(); err != nil {
				l.options.Fatal(wrapError("record the synced end", err))
				return
			}
		}
	}
}

// checkSyncedEnd refuses a log that has lost synced bytes at its end. It also applies the trailer file to parsed.tail.
func (l *Log) checkSyncedEnd(parsed *parser) error {
	trailer, err := l.directory.readTrailerFile()
	if err != nil {
		return err
	}
	synced := l.options.SyncMarker.GetPosition()
	for _, s := range parsed.segments {
		path := l.directory.getPath(s.sequence, segmentSuffix)
		// A file has its capacity, durably, before it becomes a segment.
		if s.capacity < s.preparedCapacity && l.options.MustExist {
			return &CorruptionError{Path: path, Offset: s.capacity, Reason: fmt.Sprintf("the file is truncated, expected at least %d bytes", s.preparedCapacity)}
		}
		header, hasTrailer := decodeGroupHeader(trailer, s.salt)
		if hasTrailer && header.position == parsed.endPosition && parsed.tail.State == TailUnterminated {
			parsed.tail.State = TailClean
		}
		syncedPosition := header.position
		if s.sequence == synced.FileNumber {
			syncedPosition = max(syncedPosition, synced.Offset)
		}
		if parsed.endPosition < syncedPosition {
			return &CorruptionError{Path: path, Offset: s.endOffset, Reason: fmt.Sprintf(
				"the file is damaged or outdated: the log ends at position %d, but was synced up to %d", parsed.endPosition, syncedPosition)}
		}
	}
	if parsed.endPosition < synced.Offset {
		return l.directory.buildMissingError(synced.FileNumber)
	}
	return nil
}
