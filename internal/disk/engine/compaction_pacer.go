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
	// pausedRecordCount records take a job in memory about 0.3 ms.
	pausedRecordCount = 1024
)

// pacer spreads background jobs over time unless they are urgent. At full speed, one overloads a
// small node for seconds, since it takes 10 ms whenever an event loop yields. See journal/scale.md.
type pacer struct {
	coreCount int
	// getUrgency raises a job's share of a core, from an eighth of the cores at 0 to all of it at 1.
	getUrgency func() float64
}

// computeUrgency returns the position of count between startCount and limitCount, from 0 to 1.
func computeUrgency(count, startCount, limitCount int) float64 {
	return min(max(float64(count-startCount)/float64(limitCount-startCount), 0), 1)
}

// startJob returns the function that a job must call every millisecond or so. It may sleep.
func (p pacer) startJob() (pause func()) {
	if p.coreCount >= unpacedCoreCount {
		return func() {}
	}
	sliceStartTime := time.Now()
	return func() {
		if slice := min(time.Since(sliceStartTime), maxSliceDuration); slice >= minSliceDuration {
			minShare := float64(p.coreCount) / unpacedCoreCount
			time.Sleep(time.Duration(float64(slice)/(minShare+(1-minShare)*p.getUrgency())) - slice)
			sliceStartTime = time.Now()
		}
	}
}

// pacedFileSystem paces flushes and compactions at their writes.
type pacedFileSystem struct {
	vfs.FS
	pacer pacer
}

func (s *pacedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil || category != compactionCategory && category != flushCategory {
		return file, err
	}
	return &pacedFile{file, s.pacer.startJob()}, nil
}

type pacedFile struct {
	vfs.File
	pause func()
}

func (f *pacedFile) Write(data []byte) (int, error) {
	f.pause()
	return f.File.Write(data)
}
