package datadir

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	zfsSuperMagic = 0x2fc12fc1
	// getVersionRequest is FS_IOC_GETVERSION on amd64 and arm64.
	getVersionRequest = 0x80087601
)

// stableFileSystemTypes store both attributes in the inode. Others, such as overlayfs, NFS
// and FUSE, may report values that change with a mount.
var stableFileSystemTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, zfsSuperMagic}

// readFileIdentity omits an attribute whose system call fails, as it does under some seccomp filters.
func readFileIdentity(file *os.File) (identity fileIdentity) {
	descriptor := int(file.Fd())
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(descriptor, &fileSystem) != nil {
		return identity
	}
	return readStableAttributes(descriptor, uint32(fileSystem.Type))
}

func readStableAttributes(descriptor int, fileSystemType uint32) (identity fileIdentity) {
	// On many kernels, the log replay of Btrfs after a power loss changes the generation and the birth
	// time of a new file. It keeps the inode number, and Btrfs assigns those in ascending order.
	if status := (unix.Stat_t{}); fileSystemType == unix.BTRFS_SUPER_MAGIC && unix.Fstat(descriptor, &status) == nil {
		return fileIdentity{InodeNumber: status.Ino}
	}
	if !slices.Contains(stableFileSystemTypes, fileSystemType) {
		return identity
	}
	if generation, err := unix.IoctlGetInt(descriptor, getVersionRequest); err == nil {
		identity.InodeGeneration = uint32(generation)
	}
	var status unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) == nil && status.Mask&unix.STATX_BTIME != 0 {
		identity.BirthTimeNanos = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	return identity
}
