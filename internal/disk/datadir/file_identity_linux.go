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
var stableFileSystemTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsSuperMagic}

// readFileIdentity omits an attribute whose system call fails, as it does under some seccomp filters.
func readFileIdentity(file *os.File) (identity fileIdentity) {
	descriptor := int(file.Fd())
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(descriptor, &fileSystem) != nil || !slices.Contains(stableFileSystemTypes, uint32(fileSystem.Type)) {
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
