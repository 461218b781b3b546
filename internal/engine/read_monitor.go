package engine

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A file read of at most maxPointReadBytes that takes diskReadDuration came from
	// the disk. The operating system's page cache serves it in about 10 µs.
	diskReadDuration  = 75 * time.Microsecond
	maxPointReadBytes = 16 << 10
	// diskReadWeight is the number of calls of Get that cancel one disk read, so the
	// score rises while more than about 3% of them need one.
	diskReadWeight = 32
	// diskReadScore takes at least 64 disk reads, so a few preemptions do not reach it.
	diskReadScore = 64 * diskReadWeight
	maxReadScore  = 2 * diskReadScore
)

// readMonitor tracks whether point reads wait for the disk. It may lose concurrent
// updates, which an estimate tolerates.
type readMonitor struct{ score atomic.Int32 }

func (m *readMonitor) recordGet() {
	if score := m.score.Load(); score > 0 {
		m.score.Store(score - 1)
	}
}

func (m *readMonitor) recordFileRead(byteCount int, duration time.Duration) {
	if byteCount <= maxPointReadBytes && duration >= diskReadDuration {
		m.score.Store(min(m.score.Load()+diskReadWeight, maxReadScore))
	}
}

func (m *readMonitor) isReadingFromDisk() bool { return m.score.Load() >= diskReadScore }

// monitoredFileSystem reports the reads of its files to monitor.
type monitoredFileSystem struct {
	vfs.FS
	monitor *readMonitor
}

func (s monitoredFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, s.monitor}, nil
}

type monitoredFile struct {
	vfs.File
	monitor *readMonitor
}

func (f monitoredFile) ReadAt(data []byte, offset int64) (int, error) {
	startTime := time.Now()
	byteCount, err := f.File.ReadAt(data, offset)
	f.monitor.recordFileRead(byteCount, time.Since(startTime))
	return byteCount, err
}
