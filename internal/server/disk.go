package server

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/disk/wal"
	"github.com/handoffdb/handoffdb/internal/node"
)

const (
	// The reserve file holds a segment of the log and the engine's unflushed rows, which are
	// flushed before any later delete. initialReserveFileBytes suffices for the smallest memtables.
	reservedLogBytes, initialReserveFileBytes = 32 << 20, 96 << 20
	reserveFileName                           = "reserve"
	// The checks of the free space keep up with writes of maxDiskBytesPerSecond.
	minDiskCheckInterval, maxDiskCheckInterval = 5 * time.Millisecond, time.Second
	maxDiskBytesPerSecond                      = 4 << 30
	// failedWritePeriod is how long a disk counts as full after a write has failed for lack of space.
	// A quota does not show in the free space. It exceeds the delay after which a job is repeated.
	failedWritePeriod = 2 * time.Second
	// reclaimInterval spaces the searches for deleted rows.
	reclaimInterval = 2 * time.Second
)

// diskMonitor tracks the free space of the data directory. It also keeps a reserve
// file, which it deletes when another program has taken all other space. It implements
// engine.SpaceMonitor.
type diskMonitor struct {
	directory string
	logger    *slog.Logger
	state     atomic.Int32
	freeBytes atomic.Uint64
	// log is nil until it is open.
	log atomic.Pointer[wal.Log]
	// isLow is set from twice the reserve, so that garbage is gone before writes are refused.
	isLow atomic.Bool
	// spareBytes is the free space beyond two and a half reserves, and may be negative.
	// The retained log uses only that, so it is gone before space is low.
	totalBytes, spareBytes atomic.Int64
	// failedWriteTime is nil until a write has failed for lack of space.
	failedWriteTime atomic.Pointer[time.Time]
	// unflushedBytes follows engine.Pebble.GetMaxUnflushedBytes.
	unflushedBytes atomic.Int64

	// mutex also serializes the changes to the backlog file.
	mutex sync.Mutex
	// reserveFileBytes is what this process has allocated for the file, until it deletes it.
	reserveFileBytes int64
}

// startDiskMonitor makes room for the start of the node, if necessary.
func startDiskMonitor(directory string, logger *slog.Logger) *diskMonitor {
	m := &diskMonitor{directory: directory, logger: logger}
	if m.checkDisk(); m.getState() == api.DiskState_DISK_STATE_EXHAUSTED {
		m.HandleNoSpace(fmt.Errorf("the disk is full at the start: %w", volume.ErrLowSpace))
	}
	go func() {
		for ; ; m.checkDisk() {
			time.Sleep(getDiskCheckInterval(m.totalBytes.Load(), m.spareBytes.Load()))
		}
	}()
	return m
}

// getDiskCheckInterval returns the time in which writes can use two fifths of the reserve of a disk
// of totalBytes, so that it counts as full before it is exhausted. Enough spareBytes allow the maximum.
func getDiskCheckInterval(totalBytes, spareBytes int64) time.Duration {
	if float64(spareBytes) >= maxDiskBytesPerSecond*maxDiskCheckInterval.Seconds() {
		return maxDiskCheckInterval
	}
	byteCount := engine.GetReserveBytes(uint64(totalBytes)) * 2 / 5
	return max(time.Duration(byteCount/(maxDiskBytesPerSecond/1000))*time.Millisecond, minDiskCheckInterval)
}

func (m *diskMonitor) getState() api.DiskState { return api.DiskState(m.state.Load()) }

// IsSpaceLow implements engine.SpaceMonitor.
func (m *diskMonitor) IsSpaceLow() bool { return m.isLow.Load() }

// HandleNoSpace implements engine.SpaceMonitor. The file is kept until it is needed,
// since a program that is still filling the disk would take its space too. So are the log's spare
// segments, which the next failure releases.
func (m *diskMonitor) HandleNoSpace(cause error) {
	if !errors.Is(cause, volume.ErrLowSpace) {
		m.failedWriteTime.Store(new(time.Now()))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reserveFileBytes = 0
	m.releaseBacklogFile()
	if err := os.Remove(filepath.Join(m.directory, reserveFileName)); !errors.Is(err, fs.ErrNotExist) {
		m.logger.Warn("released the reserve file", "cause", cause, "error", err)
	} else if log := m.log.Load(); log != nil {
		if err := log.ReleaseSpares(); err != nil {
			m.logger.Warn("cannot delete a spare segment of the log", "error", err)
		}
	}
}

// checkDisk updates the state. A file system that cannot be examined counts as exhausted.
func (m *diskMonitor) checkDisk() {
	usage, err := volume.FileSystem.GetDiskUsage(m.directory)
	freeBytes, reserveBytes := usage.AvailBytes, engine.GetReserveBytes(usage.TotalBytes)
	if failureTime := m.failedWriteTime.Load(); failureTime != nil && time.Since(*failureTime) < failedWritePeriod {
		reserveBytes = max(reserveBytes, 1)
		freeBytes = min(freeBytes, reserveBytes-1)
	}
	state := api.DiskState_DISK_STATE_NORMAL
	switch fileBytes := min(initialReserveFileBytes, reserveBytes/2); {
	case err != nil || freeBytes < reserveBytes/2:
		state = api.DiskState_DISK_STATE_EXHAUSTED
	case freeBytes < reserveBytes:
		state = api.DiskState_DISK_STATE_FULL
	case freeBytes >= reserveBytes+fileBytes:
		m.allocateReserveFile(int64(fileBytes))
	}
	// While space is low, the engine uses its smallest memtables instead.
	if fileBytes := uint64(reservedLogBytes + m.unflushedBytes.Load()); fileBytes > initialReserveFileBytes && freeBytes >= reserveBytes+max(reserveBytes, fileBytes) {
		m.allocateReserveFile(int64(fileBytes))
	}
	m.freeBytes.Store(freeBytes)
	m.isLow.Store(freeBytes < 2*reserveBytes)
	m.totalBytes.Store(int64(usage.TotalBytes))
	m.spareBytes.Store(int64(freeBytes) - int64(5*reserveBytes/2))
	switch previous := api.DiskState(m.state.Swap(int32(state))); {
	case state > previous:
		m.logger.Error("disk is full", "state", state, "free_bytes", freeBytes, "reserve_bytes", reserveBytes, "error", err)
	case state != previous && state == api.DiskState_DISK_STATE_NORMAL:
		m.logger.Info("disk has space again", "free_bytes", freeBytes)
	}
}

// allocateReserveFile gives the file blocks but no length, so a copy of the directory omits them.
func (m *diskMonitor) allocateReserveFile(byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reserveFileBytes >= byteCount {
		return
	}
	m.reserveFileBytes = byteCount
	file, err := volume.FileSystem.OpenReadWrite(filepath.Join(m.directory, reserveFileName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, byteCount), file.Close())
	}
	if err != nil {
		m.logger.Warn("cannot allocate the reserve file", "error", err)
	}
}

// reclaimSpace frees the space of deleted rows, until the process ends.
func (m *diskMonitor) reclaimSpace(replicas *node.Node, store *engine.Pebble) {
	for {
		time.Sleep(reclaimInterval)
		m.unflushedBytes.Store(store.GetMaxUnflushedBytes())
		// The deletes of many large rows may be too small to leave the loops' buffers.
		flushed := make(chan struct{})
		replicas.FlushWriteBuffers(m.IsSpaceLow(), func() { close(flushed) })
		<-flushed
		replicas.CheckpointIfDiskFull()
		if m.IsSpaceLow() {
			store.ReclaimSpace()
		}
	}
}
