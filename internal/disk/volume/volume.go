// Package volume hides the differences between file systems: how they report a lack of
// space, whether they can sync a directory, and whether a signal interrupts a sync. A goroutine
// that waits for a read or a sync of one of its files leaves its processor to the others.
package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// RecoveryDirectoryName is the one entry of a new ext4 volume.
	RecoveryDirectoryName = "lost+found"
	// maxBytesPerInode is the space that one free inode counts for. It makes 64 inodes a reserve of 1 GiB.
	maxBytesPerInode = 16 << 20
)

// FileSystem is that of the operating system.
var FileSystem vfs.FS = systemFiles{vfs.Default}

// ErrLowSpace is the result of CheckFreeBytes. Unlike other errors for which IsOutOfSpace
// holds, it precedes any failed write.
var ErrLowSpace = fmt.Errorf("%w", syscall.ENOSPC)

// IsOutOfSpace reports whether err means that the blocks, the inodes or a quota are exhausted.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsOutOfDescriptors reports whether err means that the process or the system has too many open files.
func IsOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// CheckFreeBytes returns ErrLowSpace if the volume of directory has fewer than expectedBytes free.
// A file system that reports no capacity passes, and so does one that has failed, which the write reports.
func CheckFreeBytes(fileSystem vfs.FS, directory string, expectedBytes uint64) error {
	usage, err := fileSystem.GetDiskUsage(directory)
	if err != nil || usage.TotalBytes == 0 || usage.AvailBytes >= expectedBytes {
		return nil
	}
	return fmt.Errorf("%d bytes are free, expected at least %d: %w", usage.AvailBytes, expectedBytes, ErrLowSpace)
}

// SyncDirectory makes the entries of directory durable. It succeeds on a file system without
// that operation, such as SMB, whose server changes entries synchronously.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	if err = file.Sync(); errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, file.Close())
}

// SyncParent makes the entry of directory durable. It skips a parent that may be searched but not
// read, which no process without that permission can sync.
func SyncParent(fileSystem vfs.FS, directory string) error {
	if err := SyncDirectory(fileSystem, fileSystem.PathJoin(directory, "..")); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

type systemFiles struct{ vfs.FS }

// GetDiskUsage counts only the free space for which inodes remain.
func (systemFiles) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	var statistics syscall.Statfs_t
	if err := retryInterrupted(func() error { return syscall.Statfs(path, &statistics) }); err != nil {
		return vfs.DiskUsage{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return computeUsage(&statistics), nil
}

func computeUsage(statistics *syscall.Statfs_t) vfs.DiskUsage {
	blockBytes := getBlockBytes(statistics)
	usage := vfs.DiskUsage{
		AvailBytes: statistics.Bavail * blockBytes, TotalBytes: statistics.Blocks * blockBytes,
		UsedBytes: (statistics.Blocks - statistics.Bfree) * blockBytes,
	}
	// A file system that allocates inodes dynamically may report none.
	if statistics.Files > 0 && statistics.Ffree <= usage.AvailBytes/maxBytesPerInode {
		usage.AvailBytes = statistics.Ffree * maxBytesPerInode
	}
	return usage
}

func (s systemFiles) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return filePath(name).wrapFile(s.FS.Open(name, options...))
}

func (s systemFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return filePath(name).wrapFile(s.FS.Create(name, category))
}

func (s systemFiles) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return filePath(name).wrapFile(s.FS.OpenReadWrite(name, category, options...))
}

func (s systemFiles) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return filePath(newName).wrapFile(s.FS.ReuseForWrite(oldName, newName, category))
}

// uninterruptedFile repeats the system calls that are made without the standard library.
type uninterruptedFile struct{ vfs.File }

type filePath string

func (p filePath) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return uninterruptedFile{newBlockingFile(file, string(p))}, nil
}

func (f uninterruptedFile) Sync() error { return retryInterrupted(f.File.Sync) }

func (f uninterruptedFile) SyncData() error { return retryInterrupted(f.File.SyncData) }

func (f uninterruptedFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = retryInterrupted(func() error {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f uninterruptedFile) Preallocate(offset, length int64) error {
	return retryInterrupted(func() error { return f.File.Preallocate(offset, length) })
}

// retryInterrupted repeats call only after EINTR. After another error, a second sync could succeed without the data.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
