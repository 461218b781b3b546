package engine

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// countingFileSystem adds the bytes written to its new files to byteCount.
type countingFileSystem struct {
	vfs.FS
	byteCount *atomic.Uint64
}

func (s countingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return countingFile{file, s.byteCount}, nil
}

type countingFile struct {
	vfs.File
	byteCount *atomic.Uint64
}

func (f countingFile) Write(data []byte) (int, error) {
	f.byteCount.Add(uint64(len(data)))
	return f.File.Write(data)
}

// GetWrittenBytes returns what flushes and compactions have written since OpenPebble.
func (p *Pebble) GetWrittenBytes() uint64 { return p.writtenBytes.Load() }
