package transport

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// Nodes run on Linux. This file lets applications use the client on macOS.

func readNonblocking(descriptor uintptr, data []byte) (int, error) {
	return unix.Read(int(descriptor), data)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return unix.Write(int(descriptor), data)
}

func setUserTimeout(descriptor uintptr, timeout time.Duration) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(math.Ceil(timeout.Seconds())))
}

func getSendState(uintptr) sendState { return sendState{} }

func setQuickAcknowledgement(uintptr, bool) {}
