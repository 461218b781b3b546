package wal

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The runtime keeps these two functions available to other packages; see go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// writeSystemFile is writeDurably for a file of the operating system. It tells the
// scheduler that the thread blocks. During an ordinary system call, the runtime's monitor
// thread would wake every 20 µs to find that out; see journal/wakeups.md.
func writeSystemFile(file vfs.File, data []byte, offset int) error {
	isWritten, errno := writeAndSync(file.Fd(), unsafe.Pointer(&data[0]), uintptr(len(data)), uintptr(offset))
	runtime.KeepAlive(file)
	switch {
	case !isWritten:
		// Package os continues a short write, or reports its cause.
		return writeDurably(file, data, offset)
	case errno != 0:
		return os.NewSyscallError("fdatasync", errno)
	}
	return nil
}

// writeAndSync syncs only after a complete write. Its stack must not grow.
//
//go:nosplit
//go:norace
//go:nocheckptr
func writeAndSync(descriptor uintptr, data unsafe.Pointer, byteCount, offset uintptr) (isWritten bool, syncErrno syscall.Errno) {
	enterBlockingSystemCall()
	writtenCount, _, _ := syscall.RawSyscall6(syscall.SYS_PWRITE64, descriptor, uintptr(data), byteCount, offset, 0, 0)
	if isWritten = writtenCount == byteCount; isWritten {
		_, _, syncErrno = syscall.RawSyscall6(syscall.SYS_FDATASYNC, descriptor, 0, 0, 0, 0, 0)
	}
	exitSystemCall()
	return isWritten, syncErrno
}
