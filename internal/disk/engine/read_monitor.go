package engine

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readMonitor finds a read that does not end, even while others do. It reads no clock: each read counts
// in the current one of two generations, which swap once the older is empty.
type readMonitor struct {
	generation    atomic.Uint32
	pendingCounts [2]atomic.Int32
	// stallCount belongs to the caller of SampleReadStall.
	stallCount int
}

// SampleReadStall implements Engine.
func (p *Pebble) SampleReadStall() (sampleCount int) {
	m := &p.reads
	older := 1 - m.generation.Load()
	if m.stallCount++; m.pendingCounts[older].Load() == 0 {
		m.stallCount = 0
		m.generation.Store(older)
	}
	return m.stallCount
}

// MonitorReads returns fileSystem with reads that count in SampleReadStall.
func (p *Pebble) MonitorReads(fileSystem vfs.FS) vfs.FS {
	return monitoredFileSystem{fileSystem, &p.reads}
}

// SampleReadStall implements Engine.
func (m *Memory) SampleReadStall() (sampleCount int) { return 0 }

// monitoredFileSystem counts the reads of its files in monitor.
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
	pendingCount := &f.monitor.pendingCounts[f.monitor.generation.Load()]
	pendingCount.Add(1)
	defer pendingCount.Add(-1)
	return f.File.ReadAt(data, offset)
}
