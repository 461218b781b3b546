package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

const (
	// retainedDirectoryName is inside the log's directory. Format version 1 ignores it.
	retainedDirectoryName = "retained"
	// retainedSyncBytes bounds the writes queued at the disk ahead of a sync of the log.
	retainedSyncBytes = 512 << 10
	// maxRetainedSyncCount gives larger writes to a file above 32 MiB, since the saver is then falling behind.
	maxRetainedSyncCount = 64
	// retainedDiskDivisor gives the fraction of the disk that the files may use.
	retainedDiskDivisor = 10
	partialSuffix       = ".partial"
)

// retainedFiles implements env.Files. A file has its ID as its name once it is durable.
type retainedFiles struct {
	directory string
	disk      *diskMonitor
	// fatal receives a write or sync that has failed although the disk has space.
	fatal func(error)
	// fileSystem creates and reads the files. Tests replace it.
	fileSystem vfs.FS
}

func openRetainedFiles(logDirectory string, disk *diskMonitor) (retainedFiles, error) {
	files := retainedFiles{directory: filepath.Join(logDirectory, retainedDirectoryName), disk: disk, fileSystem: volume.FileSystem}
	return files, os.MkdirAll(files.directory, 0o755)
}

func (f retainedFiles) getPath(id uint64) string {
	return filepath.Join(f.directory, fmt.Sprintf("%012d", id))
}

// ListFiles also deletes the files whose writing was interrupted.
func (f retainedFiles) ListFiles() (infos []env.FileInfo, err error) {
	entries, err := os.ReadDir(f.directory)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == partialSuffix {
			err = errors.Join(err, os.Remove(filepath.Join(f.directory, entry.Name())))
		} else if id, parseError := strconv.ParseUint(entry.Name(), 10, 64); parseError == nil {
			info, err := entry.Info()
			if err != nil {
				return nil, err
			}
			infos = append(infos, env.FileInfo{ID: id, ByteCount: info.Size()})
		}
	}
	return infos, err
}

// WriteFile survives only a lack of space or of descriptors, or the deletion of its files,
// which costs an absent replica a snapshot.
func (f retainedFiles) WriteFile(id uint64, data []byte) error {
	err := f.writeDurably(id, data)
	if err != nil && !volume.IsOutOfSpace(err) && !volume.IsOutOfDescriptors(err) && !errors.Is(err, os.ErrNotExist) {
		f.fatal(fmt.Errorf("write the retained log: %w", err))
	}
	return err
}

func (f retainedFiles) writeDurably(id uint64, data []byte) error {
	partialPath := f.getPath(id) + partialSuffix
	file, err := f.fileSystem.Create(partialPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for syncBytes := max(retainedSyncBytes, len(data)/maxRetainedSyncCount); len(data) > 0 && err == nil; data = data[min(len(data), syncBytes):] {
		_, err = file.Write(data[:min(len(data), syncBytes)])
		err = errors.Join(err, file.SyncData())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(partialPath))
	}
	directory, err := os.Open(f.directory)
	if err != nil {
		return errors.Join(err, os.Remove(partialPath))
	}
	return errors.Join(os.Rename(partialPath, f.getPath(id)), directory.Sync(), directory.Close())
}

func (f retainedFiles) ReadFile(id uint64, offset, byteCount int64) ([]byte, error) {
	file, err := f.fileSystem.Open(f.getPath(id))
	if err != nil {
		return nil, err
	}
	data := make([]byte, byteCount)
	_, err = file.ReadAt(data, offset)
	return data, errors.Join(err, file.Close())
}

func (f retainedFiles) RemoveFile(id uint64) error { return os.Remove(f.getPath(id)) }

func (f retainedFiles) GetBudget(usedBytes int64) int64 {
	return min(f.disk.totalBytes.Load()/retainedDiskDivisor, usedBytes+f.disk.spareBytes.Load())
}
