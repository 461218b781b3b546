package transport

import (
	"sync/atomic"
	"time"
)

// Linux lets an answer carry the acknowledgement of its request only while it counts the connection as
// interactive. That ends whenever it has had to send a delayed acknowledgement, as it does after each
// exchange on a connection that is seldom used. The next exchange would then take an additional
// packet. See journal/packets.md.

const (
	// minAcknowledgementDelay is a little less than the kernel's 40 ms.
	minAcknowledgementDelay = 30 * time.Millisecond
	// A connection is sparse for sparseReadCount reads, those of one transaction, after a silence of sparseInterval.
	sparseInterval, sparseReadCount = 100 * time.Millisecond, 3
)

var clockOrigin = time.Now()

// inputHistory describes the reads of a socket that returned data.
type inputHistory struct {
	// lastTime counts from clockOrigin.
	lastTime atomic.Int64
	// burstCount is the number of reads since a silence of sparseInterval. It belongs to the reader.
	burstCount int
}

func (h *inputHistory) recordRead() {
	now := time.Since(clockOrigin)
	if h.burstCount++; now-time.Duration(h.lastTime.Swap(int64(now))) >= sparseInterval {
		h.burstCount = 1
	}
}

// prepareForAnswer precedes a write, so that the answer to it is not acknowledged at once.
func (s *socket) prepareForAnswer() {
	if s.awaitsAnswers && time.Since(clockOrigin)-time.Duration(s.input.lastTime.Load()) >= minAcknowledgementDelay {
		s.setQuickAcknowledgement(false)
	}
}

// AcknowledgeIfSparse follows a request that gets no response. If no other is likely to follow
// soon, it sends the acknowledgement now, and keeps the connection interactive. Only the reader may call it.
func (c *Conn) AcknowledgeIfSparse() {
	if s := c.socket; s.input.burstCount <= sparseReadCount && len(c.reader.unread) == 0 {
		s.setQuickAcknowledgement(true)
		s.setQuickAcknowledgement(false)
	}
}

// setQuickAcknowledgement ignores errors, which cost at most a packet.
func (s *socket) setQuickAcknowledgement(isQuick bool) {
	_ = s.raw.Control(func(descriptor uintptr) { setQuickAcknowledgement(descriptor, isQuick) })
}
