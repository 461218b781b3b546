package wal

import (
	"errors"
	"fmt"
	"slices"
)

// ErrNotEmpty reports a log that has records despite Options.MustBeEmpty.
var ErrNotEmpty = errors.New("the log has records")

// recoverSegments finds the end of the log and continues it there. All checks precede the first change.
func (l *Log) recoverSegments() error {
	sequences, listErr := l.directory.listSequences(segmentSuffix)
	duplicates, err := l.extent.loadExtent()
	if err = errors.Join(listErr, err); err == nil && l.options.MustBeWhole {
		err = l.extent.checkSequences(sequences)
	}
	if err != nil {
		return err
	}
	parsed, err := l.directory.parseSegments(sequences, l.checkRecord)
	if err == nil {
		err = l.checkSyncedEnd(parsed)
	}
	if err != nil {
		return err
	}
	segments := parsed.segments
	for len(segments) > 0 && !segments[len(segments)-1].hasGroups() {
		segments = segments[:len(segments)-1]
	}
	used := extent{firstSequence, firstSequence}
	if len(segments) > 0 {
		used = extent{segments[0].sequence, segments[len(segments)-1].sequence}
	} else if l.options.MustExist {
		return fmt.Errorf("%w: no %s file holds data", ErrIncomplete, segmentSuffix)
	}
	if err := l.options.HandleTail(parsed.tail); err != nil {
		return err
	}
	if err := errors.Join(l.extent.removeDuplicates(duplicates), l.extent.updateExtent(func(e *extent) { *e = used })); err != nil {
		return err
	}
	// An unused segment may hold a torn group, which must not outlive this
	// recovery: its position is about to be used again.
	for _, sequence := range slices.Backward(sequences[len(segments):]) {
		if err := l.directory.removeFile(sequence, segmentSuffix); err != nil {
			return err
		}
	}
	if err := l.removeSpares(); err != nil {
		return err
	}
	l.recoveredSequences = sequences[:len(segments)]
	if len(segments) == 0 {
		l.active, err = l.directory.prepareSegment(firstSequence, firstSequence, getSegmentCapacity(firstSequence, l.options.segmentBytes), l.stop)
	} else {
		l.replayPosition = segments[0].endPosition - uint64(segments[0].endOffset-blockBytes)
		l.fullSegments = slices.Clone(segments[:len(segments)-1])
		l.active, err = l.directory.reopenSegment(segments[len(segments)-1])
	}
	if err != nil {
		return err
	}
	if err := l.sealRecoveredGroups(parsed.lastGroup); err != nil {
		return errors.Join(err, l.active.close())
	}
	return nil
}

func (l *Log) checkRecord([]byte) error {
	if l.options.MustBeEmpty {
		return ErrNotEmpty
	}
	return nil
}

// sealRecoveredGroups appends an empty group. It overwrites the header of a
// torn group, which later writes could otherwise complete, and it proves to the
// next recovery that the groups before it are not torn.
func (l *Log) sealRecoveredGroups(lastGroup []byte) error {
	// If only the process ended, its last changes may still be in the page cache. After a failed
	// sync those pages count as clean, so lastGroup is written again. The writer stops at its first
	// failure, so all earlier groups are durable.
	lastOffset := l.active.endOffset - roundUpToBlock(len(lastGroup))
	if err := errors.Join(l.directory.sync(), writeDurably(l.active.file, lastGroup, lastOffset)); err != nil {
		return err
	}
	_, err := l.writeGroup(startGroup(nil))
	return err
}

func (l *Log) removeSpares() error {
	sequences, err := l.directory.listSequences(spareSuffix)
	for _, sequence := range sequences {
		err = errors.Join(err, l.directory.removeFile(sequence, spareSuffix))
	}
	return err
}

// GetReplayPosition implements env.Log.
func (l *Log) GetReplayPosition() uint64 { return l.replayPosition }

// Replay implements env.Log. It must precede Truncate.
func (l *Log) Replay(visit func(record []byte) error) error {
	_, err := l.directory.parseSegments(l.recoveredSequences, visit)
	return err
}
