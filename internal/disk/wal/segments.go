package wal

import (
	"errors"
	"io/fs"
	"time"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

const (
	// Segments double in size from initialSegmentBytes, so that a new log opens
	// quickly and a small one stays small.
	initialSegmentBytes = 1 << 20
	// defaultSegmentBytes is the largest capacity, and the granularity of
	// truncation.
	defaultSegmentBytes = 32 << 20
	// segmentsPerTruncation keeps the active segment and the next one, which no truncation
	// frees, at half of Options.TruncationBytes.
	segmentsPerTruncation = 4
	// maxSpareCount covers the segments that one truncation frees, unless
	// Options.TruncationBytes exceeds 128 MiB.
	maxSpareCount = segmentsPerTruncation + 1
	// noSpaceDelay spaces the attempts to prepare or drop a segment on a full disk.
	noSpaceDelay = time.Second
)

// getSegmentBytes returns the largest capacity for Options.TruncationBytes.
func getSegmentBytes(truncationBytes int) int {
	if truncationBytes == 0 {
		return defaultSegmentBytes
	}
	return min(max(roundUpToBlock(truncationBytes/segmentsPerTruncation), initialSegmentBytes), defaultSegmentBytes)
}

func getSegmentCapacity(sequence uint64, maxCapacity int) int {
	capacity := initialSegmentBytes
	for ; sequence > firstSequence && capacity < maxCapacity; sequence-- {
		capacity *= 2
	}
	return min(capacity, maxCapacity)
}

// prepareSegments keeps the next segment ready until the log is closed.
func (l *Log) prepareSegments(sequence uint64) {
	for ; ; sequence++ {
		next, err := l.prepareWhenSpaceIsFree(sequence)
		if err != nil {
			if !errors.Is(err, errClosed) {
				l.options.Fatal(wrapError("prepare segment", err))
			}
			return
		}
		select {
		case l.nextSegment <- next:
		case <-l.stop:
			_ = next.close() // holds no records
			return
		}
	}
}

// prepareWhenSpaceIsFree deletes a segment that does not fit, so that the current one can grow.
func (l *Log) prepareWhenSpaceIsFree(sequence uint64) (next *openSegment, err error) {
	err = l.retryAfterNoSpace(func() (err error) {
		spareSequence := sequence
		select {
		case spareSequence = <-l.spares:
		default:
		}
		next, err = l.directory.prepareSegment(spareSequence, sequence, getSegmentCapacity(sequence, l.options.segmentBytes), l.stop)
		if volume.IsOutOfSpace(err) {
			if err := l.directory.removeFile(spareSequence, spareSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := l.changeExtent(func(e *extent) { e.last = sequence }); err != nil {
		return nil, errors.Join(err, next.close())
	}
	return next, nil
}

func (l *Log) changeExtent(change func(*extent)) error {
	return l.retryAfterNoSpace(func() error { return l.extent.updateExtent(change) })
}

// retryAfterNoSpace repeats operation while it returns ENOSPC, or returns errClosed.
func (l *Log) retryAfterNoSpace(operation func() error) error {
	for {
		err := operation()
		if !volume.IsOutOfSpace(err) {
			return err
		}
		l.options.HandleNoSpace(wrapError("add or drop segment", err))
		select {
		case <-time.After(noSpaceDelay):
		case <-l.stop:
			return errClosed
		}
	}
}

// Truncate implements env.Log. It drops the segments that end at or before
// position, except the one with the latest group.
func (l *Log) Truncate(position uint64) {
	l.truncateMutex.Lock()
	defer l.truncateMutex.Unlock()
	for {
		oldest, found := l.takeSegmentBefore(position)
		if !found {
			return
		}
		// Each segment is gone durably before the next, or a power loss could
		// leave a gap, which reads as corruption.
		if err := l.dropSegment(oldest); err != nil {
			if !errors.Is(err, errClosed) {
				l.options.Fatal(wrapError("truncate", err))
			}
			return
		}
	}
}

func (l *Log) takeSegmentBefore(position uint64) (segment, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed || len(l.fullSegments) == 0 || l.fullSegments[0].endPosition > position {
		return segment{}, false
	}
	oldest := l.fullSegments[0]
	l.fullSegments = l.fullSegments[1:]
	return oldest, true
}

// dropSegment keeps a segment's file as a spare, unless there are enough or
// large groups have extended it far beyond its capacity.
func (l *Log) dropSegment(dropped segment) error {
	if err := l.changeExtent(func(e *extent) { e.first = dropped.sequence + 1 }); err != nil {
		return err
	}
	if len(l.spares) == cap(l.spares) || max(dropped.capacity, dropped.endOffset) > 2*l.options.segmentBytes {
		return l.directory.removeFile(dropped.sequence, segmentSuffix)
	}
	err := l.directory.renameFile(l.directory.getPath(dropped.sequence, segmentSuffix), l.directory.getPath(dropped.sequence, spareSuffix))
	if err == nil {
		l.spares <- dropped.sequence
	} else if volume.IsOutOfSpace(err) {
		return l.directory.removeFile(dropped.sequence, segmentSuffix)
	}
	return err
}

// ReleaseSpares deletes the spare segments but one, with which the log continues to rotate.
func (l *Log) ReleaseSpares() (err error) {
	for len(l.spares) > 1 && err == nil {
		select {
		case sequence := <-l.spares:
			err = l.directory.removeFile(sequence, spareSuffix)
		default:
		}
	}
	return err
}
