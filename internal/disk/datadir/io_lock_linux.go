package datadir

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// acquireIOLock waits for the lock of ioLockOffset, which lasts until all copies of the
// descriptor are closed. lockType is unix.F_RDLCK or unix.F_WRLCK.
func acquireIOLock(lock *os.File, lockType int16) error {
	for {
		err := unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: lockType, Start: ioLockOffset, Len: 1})
		if !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fcntl", err)
		}
	}
}
