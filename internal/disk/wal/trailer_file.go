package wal

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

// trailerFileName holds the header of the trailer, and is never synced. In the segment, that
// dirty page would have to be written back before each direct write. The salt binds it to its
// segment, and an outdated, invalid or missing one proves nothing.
const trailerFileName = "TRAILER"

func (d logDirectory) readTrailerFile() ([]byte, error) {
	header, err := d.readFile(d.fileSystem.PathJoin(d.path, trailerFileName), nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return header, err
}

// openTrailerFile returns nil if the disk has no space for the file.
func (d logDirectory) openTrailerFile() (vfs.File, error) {
	file, err := d.fileSystem.OpenReadWrite(d.fileSystem.PathJoin(d.path, trailerFileName), vfs.WriteCategoryUnspecified)
	if volume.IsOutOfSpace(err) {
		return nil, nil
	}
	return file, err
}

// writeTrailerFile uses the segment's allocated block instead if the disk is full.
func (l *Log) writeTrailerFile() error {
	l.trailer, l.hasTrailer = finishGroup(startGroup(l.trailer), l.active.salt, l.active.endPosition), true
	if l.trailerFile != nil {
		if _, err := l.trailerFile.WriteAt(l.trailer[:groupHeaderBytes], 0); !volume.IsOutOfSpace(err) {
			return err
		}
	}
	return l.syncTrailer()
}

// syncTrailer makes the trailer durable in the segment, where the next group overwrites it.
func (l *Log) syncTrailer() error {
	return l.writeWithReserve(l.active.writeAtEnd, l.trailer)
}
