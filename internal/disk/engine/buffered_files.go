package engine

import (
	"bufio"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileBufferBytes is the size of one system call of a flush, compaction or long scan.
// Pebble makes one per block of 4 KiB, which costs more than merging the block's rows.
const fileBufferBytes = 256 << 10

var fileBuffers = sync.Pool{New: func() any { return new([fileBufferBytes]byte) }}

// bufferedFileSystem buffers the tables that Pebble writes, and those that it reads sequentially.
type bufferedFileSystem struct{ vfs.FS }

func (s bufferedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil || category != compactionCategory && category != flushCategory {
		return file, err
	}
	return &writeBufferedFile{file, bufio.NewWriterSize(file, fileBufferBytes)}, nil
}

func (s bufferedFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil || !slices.Contains(options, vfs.SequentialReadsOption) {
		return file, err
	}
	return &readBufferedFile{File: file, buffer: fileBuffers.Get().(*[fileBufferBytes]byte)}, nil
}

type writeBufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *writeBufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f *writeBufferedFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *writeBufferedFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f *writeBufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *writeBufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// readBufferedFile belongs to one iterator, so it is not safe for concurrent use.
type readBufferedFile struct {
	vfs.File
	buffer *[fileBufferBytes]byte
	// buffer holds the file's bytes in [start, end).
	start, end int64
}

func (f *readBufferedFile) ReadAt(data []byte, offset int64) (int, error) {
	if len(data) > fileBufferBytes/4 {
		return f.File.ReadAt(data, offset)
	}
	if offset < f.start || offset+int64(len(data)) > f.end {
		byteCount, err := f.File.ReadAt(f.buffer[:], offset)
		f.start, f.end = offset, offset+int64(byteCount)
		if byteCount < len(data) {
			return copy(data, f.buffer[:byteCount]), err
		}
	}
	return copy(data, f.buffer[offset-f.start:]), nil
}

func (f *readBufferedFile) Close() error {
	fileBuffers.Put(f.buffer)
	f.buffer = nil
	return f.File.Close()
}
