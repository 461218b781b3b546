package gateway

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/internal/util/quota"
)

const (
	// segmentBytes is the resolution at which the transmission of a response is measured.
	segmentBytes = minProgressBytes
	// minSegmentCapacity exceeds the capacity up to which gRPC returns no buffer to its pool.
	minSegmentCapacity = 1<<10 + 1
)

// responseShare is a share whose transfers are responses. It counts only their own bytes.
//
// gRPC writes one frame of each stream in turn, so on a slow link they can wait for seconds
// behind other responses. Those were all queued earlier: a later one overtakes only a stream
// whose caller grants no window.
type responseShare struct {
	*share
	responseCount *atomic.Uint64
	// progressSequence is responseCount at the last stall check that found the share's own bytes advancing.
	progressSequence atomic.Uint64
	// precedingBytes counts what other responses up to progressSequence have transmitted since the last check.
	precedingBytes atomic.Int64
	// ownEndOffset and precedingEndOffset bound the bytes in the socket that belong to the share, and
	// to the responses ahead of it. Their delivery is progress, and that of later bytes is not.
	ownEndOffset, precedingEndOffset int64
}

func newResponseShare(pool *quota.Pool, responseCount *atomic.Uint64) *responseShare {
	return &responseShare{share: newShare(pool, &atomic.Int64{}), responseCount: responseCount}
}

func (s *responseShare) recordTransmission(response *meteredResponse, byteCount int) {
	if response.share == s {
		s.transferredBytes.Add(int64(byteCount))
	} else if response.sequence <= s.progressSequence.Load() {
		s.precedingBytes.Add(int64(byteCount))
	}
}

// isStalled reports whether the pool is full, and neither the share's responses nor those ahead of them advance.
func (s *responseShare) isStalled(socket *socketProgress) bool {
	precedingBytes := s.precedingBytes.Swap(0)
	// No case extends its own condition or an earlier one, so other traffic delays the result only for a bounded number of bytes.
	switch {
	case !s.isBlocked():
		s.ownEndOffset = socket.writtenBytes.Load()
		fallthrough
	case socket.isDelivering(s.ownEndOffset):
		s.progressSequence.Store(s.responseCount.Load())
		fallthrough
	case precedingBytes >= minProgressBytes:
		s.precedingEndOffset = socket.writtenBytes.Load()
		return false
	default:
		return !socket.isDelivering(s.precedingEndOffset) && s.pool.IsFull()
	}
}

// meteredResponse is the mem.BufferPool of the segments of its own encoding, and so learns
// when gRPC has transmitted each.
type meteredResponse struct {
	mem.NopBufferPool
	message    proto.Message
	connection *connection
	// share is nil for a small unary response, which has no reservation.
	share *responseShare
	// release runs once gRPC holds no segment.
	release      func()
	once         sync.Once
	sequence     uint64
	segmentCount atomic.Int64
}

func (r *meteredResponse) encodeSegments() (mem.BufferSlice, error) {
	data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(make([]byte, 0, proto.Size(r.message)+minSegmentCapacity), r.message)
	if r.message = nil; err != nil {
		r.releaseOnce()
		return nil, err
	}
	// The last segment may be empty, so that an empty message has one.
	segments := make(mem.BufferSlice, len(data)/segmentBytes+1)
	for index := range segments {
		segment := data[index*segmentBytes : min((index+1)*segmentBytes, len(data))]
		segments[index] = mem.NewBuffer(&segment, r)
	}
	r.sequence = r.connection.responseCount.Add(1)
	r.segmentCount.Store(int64(len(segments)))
	return segments, nil
}

// Put implements mem.BufferPool.
func (r *meteredResponse) Put(segment *[]byte) {
	r.connection.responses.recordTransmission(r, len(*segment))
	r.connection.scans.recordTransmission(r, len(*segment))
	if r.segmentCount.Add(-1) == 0 {
		r.releaseOnce()
	}
}

func (r *meteredResponse) releaseOnce() { r.once.Do(r.release) }
