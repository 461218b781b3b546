package transport

import "github.com/handoffdb/handoffdb/api"

// PeekFrameBytes blocks until the next frame has begun, and returns the size of its
// message. It belongs to the goroutine that calls Receive.
func (c *Conn) PeekFrameBytes() (int, error) {
	byteCount, err := c.reader.readHeader()
	if err != nil {
		return 0, c.socket.explainError(err)
	}
	return byteCount, nil
}

// GetTransferredBytes returns how many bytes the socket has read and written.
func (c *Conn) GetTransferredBytes() (readBytes, writtenBytes int64) {
	return c.socket.readBytes.Load(), c.socket.writtenBytes.Load()
}

// MeterSendBuffer makes the connection call charge with each change of its untransmitted
// bytes, while they reach api.LargeMessageBytes. The changes add up to 0 once it is closed.
// charge must not use the connection. MeterSendBuffer must precede the first Send.
func (c *Conn) MeterSendBuffer(charge func(byteCount int)) {
	c.charge = charge
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	c.socket.transmitted = func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.updateChargeLocked()
	}
}

func (c *Conn) updateChargeLocked() {
	if c.charge == nil {
		return
	}
	byteCount := c.getBufferedBytesLocked() + c.writingBytes
	if byteCount < api.LargeMessageBytes || c.err != nil {
		byteCount = 0
	}
	if byteCount != c.chargedBytes {
		c.charge(byteCount - c.chargedBytes)
		c.chargedBytes = byteCount
	}
}
