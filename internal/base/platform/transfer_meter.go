package platform

import (
	"context"
	"sync"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// minMeteredBytes exceeds a response without rows or changes, so that polls do not pass for a transfer.
const minMeteredBytes = 2 * api.LargeMessageBytes

// transferMeter counts the received bytes of large responses, including incomplete ones.
type transferMeter struct {
	mutex          sync.Mutex
	completedBytes int64
	// startOffsets has what each connection had read at the header of its incomplete response.
	startOffsets map[*transport.Conn]int64
}

// WithTransferMeter returns a context with the operating system's Platform, whose networks count for GetTransferredBytes.
func WithTransferMeter(ctx context.Context) context.Context {
	return NewContext(ctx, system{meter: &transferMeter{startOffsets: map[*transport.Conn]int64{}}})
}

// GetTransferredBytes returns a count that rises while a large response arrives at a client that has connected
// in a context of WithTransferMeter. It is 0 in any other context.
func GetTransferredBytes(ctx context.Context) int64 {
	s, _ := FromContext(ctx).(system)
	if s.meter == nil {
		return 0
	}
	s.meter.mutex.Lock()
	defer s.meter.mutex.Unlock()
	byteCount := s.meter.completedBytes
	for conn, offset := range s.meter.startOffsets {
		byteCount += getReadBytes(conn) - offset
	}
	return byteCount
}

// receiveResponse is conn.Receive. m may be nil.
func (m *transferMeter) receiveResponse(conn *transport.Conn, response *api.Response) error {
	if m == nil {
		return conn.Receive(response)
	}
	frameBytes, err := conn.PeekFrameBytes()
	if err != nil {
		return err
	}
	if frameBytes >= minMeteredBytes {
		defer m.startTransfer(conn)()
	}
	return conn.Receive(response)
}

func (m *transferMeter) startTransfer(conn *transport.Conn) (endTransfer func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A response that was read together with its header counts as one byte.
	m.startOffsets[conn] = getReadBytes(conn) - 1
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.completedBytes += getReadBytes(conn) - m.startOffsets[conn]
		delete(m.startOffsets, conn)
	}
}
