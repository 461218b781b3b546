package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// unpacedCoreCount limits a flush or compaction to an eighth of the cores.
	unpacedCoreCount = 8
	// minSliceDuration is how long a flush or compaction runs between two pauses.
	minSliceDuration = 2 * time.Millisecond
	// maxSliceDuration bounds the slice that a pause is computed from, since a longer
	// one has waited for the disk.
	maxSliceDuration = 10 * time.Millisecond
)

// pacedFileSystem spreads flushes and compactions over time unless they are urgent. At
// full speed, one overloads a small node for seconds. See journal/scale.md.
type pacedFileSystem struct {
	vfs.FS
	coreCount int
	isUrgent  func() bool
}

func (s *pacedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil || s.coreCount >= unpacedCoreCount || category != compactionCategory && category != flushCategory {
		return file, err
	}
	return &pacedFile{File: file, pacer: s, sliceStartTime: time.Now()}, nil
}

type pacedFile struct {
	vfs.File
	pacer          *pacedFileSystem
	sliceStartTime time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if slice := min(time.Since(f.sliceStartTime), maxSliceDuration); slice >= minSliceDuration {
		if !f.pacer.isUrgent() {
			time.Sleep(slice*unpacedCoreCount/time.Duration(f.pacer.coreCount) - slice)
		}
		f.sliceStartTime = time.Now()
	}
	return f.File.Write(data)
}
