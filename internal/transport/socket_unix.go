//go:build unix

package transport

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// systemCalls is reused, so that a read or write allocates nothing.
type systemCalls struct {
	reading, writing systemCall
}

// systemCall holds the argument and the results of one read or write.
type systemCall struct {
	data      []byte
	byteCount int
	err       error
	callback  func(descriptor uintptr) (isDone bool)
}

func (s *socket) bindSocket() {
	s.reading.callback = func(descriptor uintptr) bool {
		s.reading.byteCount, s.reading.err = readNonblocking(descriptor, s.reading.data)
		return s.polling != nil || !errors.Is(s.reading.err, syscall.EAGAIN)
	}
	s.writing.callback = func(descriptor uintptr) bool {
		s.writing.byteCount, s.writing.err = writeNonblocking(descriptor, s.writing.data)
		return true
	}
}

func (s *socket) readDirectly(data []byte) (int, error) {
	s.reading.data = data
	err := s.raw.Read(s.reading.callback)
	s.reading.data = nil
	switch {
	case err != nil:
		return 0, err
	case s.reading.err != nil:
		return 0, os.NewSyscallError("read", s.reading.err)
	case s.reading.byteCount == 0:
		return 0, io.EOF
	}
	return s.reading.byteCount, nil
}

// writeDirectly returns how many bytes of data the kernel took.
func (s *socket) writeDirectly(data []byte) (int, error) {
	s.writing.data = data
	err := s.raw.Write(s.writing.callback)
	s.writing.data = nil
	if err != nil || errors.Is(s.writing.err, syscall.EAGAIN) {
		return 0, err
	}
	return s.writing.byteCount, os.NewSyscallError("write", s.writing.err)
}
