package transport

import (
	"math"
	"time"

	"golang.org/x/sys/windows"
)

// Nodes run on Linux. This file lets applications use the client on Windows, whose
// sockets have no non-blocking calls under the Go runtime.

func (s *socket) readDirectly(data []byte) (int, error) { return s.Conn.Read(data) }

// writeDirectly leaves all data to the backlog.
func (s *socket) writeDirectly([]byte) (int, error) { return 0, nil }

type systemCalls struct{}

func (*systemCalls) bindSocket() {}

func setUserTimeout(descriptor uintptr, timeout time.Duration) error {
	return windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_TCP, windows.TCP_MAXRT, int(math.Ceil(timeout.Seconds())))
}

func getSendState(uintptr) sendState { return sendState{} }

func setQuickAcknowledgement(uintptr, bool) {}
