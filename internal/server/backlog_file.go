package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

// backlogFileName holds the space of the memtables that the reserve file does not cover, while
// flushes are behind. They are flushed before any later delete, so neither new writes nor another
// program may take that space. Unlike the reserve file it has a length, which lets it shrink.
const backlogFileName = "reserve-backlog"

// trackBacklog keeps the backlog file at the size of the backlog of store, until the process ends.
func (m *diskMonitor) trackBacklog(store *engine.Pebble) {
	for backlogBytes := 0; ; backlogBytes = store.WaitForBacklogChange(backlogBytes) {
		if err := m.resizeBacklogFile(int64(backlogBytes)); err != nil {
			m.logger.Warn("cannot resize the backlog file", "backlog_bytes", backlogBytes, "error", err)
		}
	}
}

// resizeBacklogFile leaves half of the disk's reserve free, so a released file does not take back
// the space that the flushes are waiting for.
func (m *diskMonitor) resizeBacklogFile(backlogBytes int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if backlogBytes == 0 {
		m.releaseBacklogFile()
		return nil
	}
	usage, err := volume.FileSystem.GetDiskUsage(m.directory)
	if err != nil {
		return err
	}
	path := filepath.Join(m.directory, backlogFileName)
	file, err := volume.FileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		availableBytes := int64(usage.AvailBytes) - int64(engine.GetReserveBytes(usage.TotalBytes)/2)
		addedBytes := min(backlogBytes-info.Size(), max(availableBytes, 0))
		if addedBytes > 0 {
			err = file.Preallocate(info.Size(), addedBytes)
		}
		if err == nil {
			err = os.Truncate(path, info.Size()+addedBytes)
		}
	}
	return errors.Join(err, file.Close())
}

// releaseBacklogFile requires m.mutex.
func (m *diskMonitor) releaseBacklogFile() {
	if err := os.Remove(filepath.Join(m.directory, backlogFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.logger.Warn("cannot delete the backlog file", "error", err)
	}
}
