package gateway

import (
	"context"
	"sync"

	"google.golang.org/grpc/tap"

	"github.com/handoffdb/handoffdb/internal/quota"
)

// requestProgress finds a request that has stopped on a connection that keeps transferring.
//
// On a slow link a request can wait for many seconds behind others, so time alone proves nothing.
// A request that has not advanced between two stall checks therefore causes a ping. The caller
// acknowledges it behind everything that it had written, and then knows the request's window. Callers
// serve their streams in turn, so a request that begins after that overtakes only one without data.
type requestProgress struct {
	// flushPing writes a due ping, unless gRPC is within a frame. It may block.
	flushPing func()

	mutex sync.Mutex
	// streamsByID holds the calls on which the caller may still send.
	streamsByID  map[uint32]*requestStream
	lastStreamID uint32
	// Pings are numbered from 1, and at most one is unacknowledged. overtakenPing is the
	// latest after whose acknowledgment a request has begun and sent data.
	//
	// Invariant: overtakenPing <= acknowledgedPing <= writtenPing <= requestedPing.
	requestedPing, writtenPing, acknowledgedPing, overtakenPing uint64
	// acknowledgedStreamID is lastStreamID at the acknowledgment of acknowledgedPing.
	acknowledgedStreamID uint32
	// bytesSincePing counts the data of all streams since writtenPing.
	bytesSincePing int
}

// requestStream is the inbound half of a call. The mutex of its requestProgress guards it.
type requestStream struct {
	// pool is where the current read has its reservation. It is nil between reads.
	pool *quota.Pool
	// windowBytes is what the caller may send, by the window updates that have been written.
	windowBytes int
	// partialBytes have arrived since the last advance, and are fewer than minProgressBytes.
	partialBytes int
	// hasAdvanced is cleared by each stall check.
	hasAdvanced bool
	// ping is the first that was requested for the stream since its last advance, or 0.
	ping uint64
	// previousReadPing is acknowledgedPing at the end of the previous request of a streaming call.
	previousReadPing uint64
}

func (s *requestStream) recordAdvance() { s.partialBytes, s.hasAdvanced, s.ping = 0, true, 0 }

type requestStreamKey struct{}

// registerStream is a tap.ServerInHandle. gRPC calls it before it reads the frame after a call's headers.
func registerStream(ctx context.Context, _ *tap.Info) (context.Context, error) {
	p, stream := &getConnection(ctx).requestProgress, &requestStream{windowBytes: streamWindowBytes}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	streamID := p.lastStreamID
	p.streamsByID[streamID] = stream
	context.AfterFunc(ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.streamsByID, streamID)
	})
	return context.WithValue(ctx, requestStreamKey{}, stream), nil
}

// trackRead marks the call of ctx as reading a request with a reservation in pool, until endRead.
func trackRead(ctx context.Context, pool *quota.Pool) (endRead func()) {
	p, stream := &getConnection(ctx).requestProgress, ctx.Value(requestStreamKey{}).(*requestStream)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stream.pool = pool
	stream.recordAdvance()
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		stream.pool, stream.previousReadPing = nil, p.acknowledgedPing
	}
}

// recordInbound must follow each part of a frame's payload, and each frame without one.
func (p *requestProgress) recordInbound(frame *frameScanner, payloadBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch frame.getType() {
	case frameHeaders:
		p.lastStreamID = frame.getStreamID()
	case frameData:
		if payloadBytes > 0 {
			p.recordData(frame.getStreamID(), payloadBytes)
		}
		if frame.isComplete() && frame.hasFlag(flagEndStream) {
			delete(p.streamsByID, frame.getStreamID())
		}
	case framePing:
		if frame.isComplete() && frame.hasFlag(flagAck) && frame.getPingPayload() == p.writtenPing {
			p.acknowledgePing()
		}
	}
}

func (p *requestProgress) recordData(streamID uint32, byteCount int) {
	stream := p.streamsByID[streamID]
	if streamID > p.acknowledgedStreamID || stream != nil && stream.previousReadPing == p.acknowledgedPing {
		p.overtakenPing = p.acknowledgedPing
	}
	// A caller that exceeds the connection's window has read a window update behind the ping.
	if p.bytesSincePing += byteCount; p.bytesSincePing > connectionWindowBytes {
		p.acknowledgePing()
	}
	if stream == nil {
		return
	}
	stream.windowBytes -= byteCount
	if stream.partialBytes += byteCount; stream.partialBytes >= minProgressBytes || stream.windowBytes <= 0 {
		stream.recordAdvance()
	}
}

func (p *requestProgress) acknowledgePing() {
	if p.acknowledgedPing < p.writtenPing {
		p.acknowledgedPing, p.acknowledgedStreamID = p.writtenPing, p.lastStreamID
	}
}

func (p *requestProgress) recordWindowUpdate(streamID uint32, increment int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stream := p.streamsByID[streamID]; stream != nil {
		stream.windowBytes += increment
	}
}

// takeDuePing returns the frame that must be written next, or nil.
func (p *requestProgress) takeDuePing() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.writtenPing == p.requestedPing {
		return nil
	}
	p.writtenPing, p.bytesSincePing = p.requestedPing, 0
	return encodePing(p.writtenPing)
}

// isStalled reports whether a request in a full pool has been overtaken. It requests a ping for
// those that have not advanced since the previous call.
func (p *requestProgress) isStalled() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isPingNeeded := false
	for _, stream := range p.streamsByID {
		switch {
		case stream.hasAdvanced:
			stream.hasAdvanced = false
		case stream.pool == nil || !stream.pool.IsFull() || stream.windowBytes <= 0:
		case stream.ping == 0 && p.acknowledgedPing == p.requestedPing:
			stream.ping, isPingNeeded = p.requestedPing+1, true
		case stream.ping != 0 && stream.ping <= p.overtakenPing:
			return true
		}
	}
	if isPingNeeded {
		p.requestedPing++
		go p.flushPing()
	}
	return false
}
