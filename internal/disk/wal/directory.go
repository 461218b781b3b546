package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

const (
	segmentSuffix = ".log"
	// spareSuffix marks a file that is not part of the log.
	spareSuffix  = ".spare"
	lockFileName = "LOCK"
	// firstSequence is the sequence number of a new log's segment.
	firstSequence = 1
	// fillSyncBytes bounds the zeros queued at the disk ahead of a group's sync.
	fillSyncBytes = 1 << 20
)

var errClosed = errors.New("log is closed")

// logDirectory holds the files of a log, which are named by sequence number.
//
// Invariant: a file has segmentSuffix only while its header is durable, so an
// invalid header is always corruption.
type logDirectory struct {
	fileSystem vfs.FS
	path       string
	// direct is nil if groups are written through fileSystem.
	direct *directWriter
}

// openSegment is a segment that can be written.
type openSegment struct {
	segment
	file vfs.File
	// directFile is set if direct is.
	direct     *directWriter
	directFile *os.File
}

// writeAtEnd makes a finished group durable after the segment's last one.
func (s *openSegment) writeAtEnd(group []byte) error {
	if s.direct == nil {
		return writeDurably(s.file, group, s.endOffset)
	}
	return s.direct.writeDurably(s.directFile, group, s.endOffset)
}

func (s *openSegment) close() error {
	if s.direct == nil {
		return s.file.Close()
	}
	return errors.Join(s.file.Close(), s.directFile.Close())
}

// appendGroup makes a finished group durable at the end of the segment.
func (s *openSegment) appendGroup(group []byte) error {
	if err := s.writeAtEnd(group); err != nil {
		return err
	}
	s.endOffset += len(group)
	s.endPosition += uint64(len(group))
	return nil
}

func (d logDirectory) getPath(sequence uint64, suffix string) string {
	return d.fileSystem.PathJoin(d.path, fmt.Sprintf("%012d%s", sequence, suffix))
}

// createAndLock creates the directory if needed, and excludes other processes.
func (d logDirectory) createAndLock() (io.Closer, error) {
	if err := d.fileSystem.MkdirAll(d.path, 0o755); err != nil {
		return nil, err
	}
	parent := logDirectory{fileSystem: d.fileSystem, path: d.fileSystem.PathJoin(d.path, "..")}
	if err := parent.sync(); err != nil {
		return nil, err
	}
	lock, err := d.fileSystem.Lock(d.fileSystem.PathJoin(d.path, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	return lock, nil
}

func (d logDirectory) sync() error { return volume.SyncDirectory(d.fileSystem, d.path) }

// listSequences returns the ascending sequence numbers of the files with suffix.
func (d logDirectory) listSequences(suffix string) ([]uint64, error) {
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return nil, err
	}
	var sequences []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, suffix)
		if sequence, err := strconv.ParseUint(digits, 10, 64); hasSuffix && err == nil {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, nil
}

// parseSegments visits the records of the given segments and describes them.
func (d logDirectory) parseSegments(sequences []uint64, visit func(record []byte) error) (*parser, error) {
	logParser := &parser{visit: visit}
	var data []byte
	for _, sequence := range sequences {
		path := d.getPath(sequence, segmentSuffix)
		var err error
		if data, err = d.readFile(path, data); err != nil {
			return nil, err
		}
		if err := logParser.parseSegment(sequence, path, data); err != nil {
			return nil, err
		}
	}
	return logParser, nil
}

// readFile returns the content of a file, in buffer if it fits.
func (d logDirectory) readFile(path string, buffer []byte) ([]byte, error) {
	info, err := d.fileSystem.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := d.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(file, buffer)
	return buffer, errors.Join(err, file.Close())
}

func (d logDirectory) openForWriting(sequence uint64, suffix string) (vfs.File, error) {
	return d.fileSystem.OpenReadWrite(d.getPath(sequence, suffix), vfs.WriteCategoryUnspecified)
}

// removeFile durably deletes a file.
func (d logDirectory) removeFile(sequence uint64, suffix string) error {
	if err := d.fileSystem.Remove(d.getPath(sequence, suffix)); err != nil {
		return err
	}
	return d.sync()
}

// renameFile durably renames a file.
func (d logDirectory) renameFile(oldPath, newPath string) error {
	if err := d.fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return d.sync()
}

// prepareSegment turns a spare file, which is created if it does not exist,
// into an empty segment of at least capacity bytes. It returns errClosed if
// stop is closed meanwhile.
func (d logDirectory) prepareSegment(spareSequence, sequence uint64, capacity int, stop <-chan struct{}) (*openSegment, error) {
	var randomBytes [saltBytes]byte
	_, _ = rand.Read(randomBytes[:]) // never fails
	salt := binary.LittleEndian.Uint64(randomBytes[:])
	file, err := d.openForWriting(spareSequence, spareSuffix)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(formatFile(file, salt, capacity, stop), file.Close()); err != nil {
		return nil, err
	}
	if err := d.renameFile(d.getPath(spareSequence, spareSuffix), d.getPath(sequence, segmentSuffix)); err != nil {
		return nil, err
	}
	return d.reopenSegment(segment{sequence: sequence, salt: salt, capacity: capacity, preparedCapacity: capacity, endOffset: blockBytes})
}

func (d logDirectory) reopenSegment(description segment) (*openSegment, error) {
	file, err := d.openForWriting(description.sequence, segmentSuffix)
	if err != nil {
		return nil, err
	}
	opened := &openSegment{segment: description, file: file, direct: d.direct}
	if d.direct != nil {
		if opened.directFile, err = d.direct.openFile(d.getPath(description.sequence, segmentSuffix)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return opened, nil
}

// formatFile extends file to capacity bytes and writes a segment header. It
// writes real zeros, because syncing an overwrite needs no file system journal
// commit, while syncing a preallocated range does.
func formatFile(file vfs.File, salt uint64, capacity int, stop <-chan struct{}) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	unsyncedBytes := 0
	for offset := int(info.Size()); offset < capacity; offset += len(zeros) {
		select {
		case <-stop:
			return errClosed
		default:
		}
		if unsyncedBytes >= fillSyncBytes {
			if err := file.SyncData(); err != nil {
				return err
			}
			unsyncedBytes = 0
		}
		if _, err := file.WriteAt(zeros[:min(len(zeros), capacity-offset)], int64(offset)); err != nil {
			return err
		}
		unsyncedBytes += len(zeros)
	}
	return writeDurably(file, encodeCapacity(encodeSegmentHeader(salt), capacity), 0)
}

func writeDurably(file vfs.File, data []byte, offset int) error {
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.SyncData()
}
