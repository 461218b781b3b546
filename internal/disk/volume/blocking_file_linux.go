package volume

import (
	"errors"
	"io/fs"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The runtime keeps these two linkable (go.dev/issue/67401).
//
//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitBlockingCall runtime.exitsyscall
func exitBlockingCall()

// callBlocking is syscall.Syscall6, except that other goroutines get the caller's processor at once.
//
//go:uintptrescapes
//go:nosplit
//go:noinline
//go:norace
func callBlocking(number, descriptor, first, second, third uintptr) (uintptr, syscall.Errno) {
	enterBlockingCall()
	result, _, errno := syscall.RawSyscall6(number, descriptor, first, second, third, 0, 0)
	exitBlockingCall()
	return result, errno
}

// blockingFile releases the caller's processor while it waits for the disk. The runtime takes it from
// an ordinary system call only after two periods of its monitor thread, which last 10 ms each on a busy
// node. As many reads or syncs as there are cores would stop all event loops meanwhile.
// See journal/data-beyond-memory.md.
type blockingFile struct {
	vfs.File
	path string
}

func newBlockingFile(file vfs.File, path string) vfs.File { return blockingFile{file, path} }

func (f blockingFile) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := unix.Preadv2(int(f.Fd()), [][]byte{data}, offset, unix.RWF_NOWAIT)
	byteCount = max(byteCount, 0)
	if rest := data[byteCount:]; len(rest) > 0 && (byteCount > 0 || errors.Is(err, syscall.EAGAIN)) {
		result, errno := callBlocking(unix.SYS_PREAD64, f.Fd(), uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), uintptr(offset)+uintptr(byteCount))
		if errno == 0 {
			byteCount += int(result)
		} else if errno != syscall.EINTR {
			return byteCount, &fs.PathError{Op: "read", Path: f.path, Err: errno}
		}
	}
	// This reports the end of the file, and serves a file system without RWF_NOWAIT.
	restCount, err := f.File.ReadAt(data[byteCount:], offset+int64(byteCount))
	return byteCount + restCount, err
}

func (f blockingFile) Sync() error     { return f.syncFile(unix.SYS_FSYNC, 0, 0) }
func (f blockingFile) SyncData() error { return f.syncFile(unix.SYS_FDATASYNC, 0, 0) }

// SyncTo starts the write of the first length bytes. As in package vfs, that is trusted only on ext4.
func (f blockingFile) SyncTo(length int64) (isFullSync bool, err error) {
	var statistics unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &statistics) == nil && statistics.Type == unix.EXT4_SUPER_MAGIC {
		if err := f.syncFile(unix.SYS_SYNC_FILE_RANGE, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE); !errors.Is(err, syscall.ENOSYS) {
			return false, err
		}
	}
	err = f.SyncData()
	return err == nil, err
}

func (f blockingFile) syncFile(callNumber uintptr, length int64, flags uintptr) error {
	if _, errno := callBlocking(callNumber, f.Fd(), 0, uintptr(length), flags); errno != 0 {
		return &fs.PathError{Op: "sync", Path: f.path, Err: errno}
	}
	return nil
}
