package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The sockets are non-blocking, so their reads and writes bypass the scheduler's
// accounting for system calls, which would wake the runtime's monitor thread for
// each message. See journal/transport.md.

func readNonblocking(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, data, 0)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func transferBytes(trap, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	byteCount, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

// setUserTimeout makes the kernel close the connection once transmitted data has
// been unacknowledged for timeout.
func setUserTimeout(descriptor uintptr, timeout time.Duration) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// getSendState returns the zero value after an error.
func getSendState(descriptor uintptr) sendState {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return sendState{}
	}
	return sendState{int(info.Retransmits), int64(info.Bytes_acked)}
}

// setQuickAcknowledgement with isQuick sends a pending acknowledgement. Without, it makes the connection interactive.
func setQuickAcknowledgement(descriptor uintptr, isQuick bool) {
	var value int32
	if isQuick {
		value = 1
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
