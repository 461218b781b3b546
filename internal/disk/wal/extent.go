package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// extentNameFormat names an empty file after the first and last segment of the log. The
// chain of groups cannot show that a segment at either end was deleted, but this file
// does. It changes by a rename, which rarely needs space.
const extentNameFormat = "%d-%d.extent"

// ErrIncomplete reports a log that has lost whole files.
var ErrIncomplete = errors.New("log files are missing")

// extent is a range of sequence numbers, both included. The zero value is no range.
type extent struct{ first, last uint64 }

// extentFile stores an extent. It is safe for concurrent use.
//
// Invariant: once the log has a group, every segment of the extent exists, and every
// segment with a record that has not been truncated is in the extent.
type extentFile struct {
	directory logDirectory
	mutex     sync.Mutex
	stored    extent
}

func (f *extentFile) getPath(e extent) string {
	return f.directory.fileSystem.PathJoin(f.directory.path, fmt.Sprintf(extentNameFormat, e.first, e.last))
}

// loadExtent reads one file, and returns the others. An interrupted rename can leave two,
// which are both valid.
func (f *extentFile) loadExtent() (duplicates []extent, err error) {
	names, err := f.directory.fileSystem.List(f.directory.path)
	for _, name := range names {
		var parsed extent
		if _, parseErr := fmt.Sscanf(name, extentNameFormat, &parsed.first, &parsed.last); parseErr != nil {
			continue
		}
		if f.stored != (extent{}) {
			duplicates = append(duplicates, f.stored)
		}
		f.stored = parsed
	}
	return duplicates, err
}

func (f *extentFile) removeDuplicates(duplicates []extent) (err error) {
	for _, duplicate := range duplicates {
		err = errors.Join(err, f.directory.fileSystem.Remove(f.getPath(duplicate)), f.directory.sync())
	}
	return err
}

func (d logDirectory) buildMissingError(sequence uint64) error {
	return fmt.Errorf("%w: %s does not exist", ErrIncomplete, d.getPath(sequence, segmentSuffix))
}

// checkSequences returns ErrIncomplete unless sequences has every segment of the extent.
func (f *extentFile) checkSequences(sequences []uint64) error {
	for sequence := max(f.stored.first, firstSequence); sequence <= f.stored.last; sequence++ {
		if !slices.Contains(sequences, sequence) {
			return f.directory.buildMissingError(sequence)
		}
	}
	return nil
}

// updateExtent durably stores the result of change.
func (f *extentFile) updateExtent(change func(*extent)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	changed := f.stored
	if change(&changed); changed == f.stored {
		return nil
	}
	err := f.writeExtent(changed)
	if err == nil {
		f.stored = changed
	}
	return err
}

func (f *extentFile) writeExtent(changed extent) error {
	if f.stored != (extent{}) {
		return f.directory.renameFile(f.getPath(f.stored), f.getPath(changed))
	}
	file, err := f.directory.fileSystem.Create(f.getPath(changed), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), f.directory.sync())
}
