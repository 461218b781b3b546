package wal

import (
	"errors"
	"fmt"
	"slices"
)

// recoverSegments finds the end of the log and continues it there.
func (l *Log) recoverSegments() error {
	sequences, err := l.directory.listSequences(segmentSuffix)
	if err = errors.Join(err, l.extent.loadExtent()); err == nil && l.options.MustBeWhole {
		err = l.extent.checkSequences(sequences)
	}
	if err != nil {
		return err
	}
	segments, err := l.directory.parseSegments(sequences, func([]byte) error { return nil })
	if err != nil {
		return err
	}
	for len(segments) > 0 && !segments[len(segments)-1].hasGroups() {
		segments = segments[:len(segments)-1]
	}
	used := extent{firstSequence, firstSequence}
	if len(segments) > 0 {
		used = extent{segments[0].sequence, segments[len(segments)-1].sequence}
	} else if l.options.MustExist {
		return fmt.Errorf("%w: no %s file holds data", ErrIncomplete, segmentSuffix)
	}
	if err := l.extent.updateExtent(func(e *extent) { *e = used }); err != nil {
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
		l.active, err = l.directory.prepareSegment(firstSequence, firstSequence, l.getSegmentCapacity(firstSequence), l.stop)
	} else {
		l.fullSegments = slices.Clone(segments[:len(segments)-1])
		l.active, err = l.directory.reopenSegment(segments[len(segments)-1])
	}
	if err != nil {
		return err
	}
	if err := l.sealRecoveredGroups(); err != nil {
		return errors.Join(err, l.active.file.Close())
	}
	return nil
}

// sealRecoveredGroups appends an empty group. It overwrites the header of a
// torn group, which later writes could otherwise complete, and it proves to the
// next recovery that the groups before it are not torn.
func (l *Log) sealRecoveredGroups() error {
	// If only the process crashed, its last changes may still be in the page cache.
	if err := errors.Join(l.directory.sync(), l.active.file.SyncData()); err != nil {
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

// Replay implements env.Log. It must precede Truncate.
func (l *Log) Replay(visit func(record []byte) error) error {
	_, err := l.directory.parseSegments(l.recoveredSequences, visit)
	return err
}
