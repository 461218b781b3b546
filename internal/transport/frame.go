package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

const (
	frameHeaderBytes = 4
	// idleReadBytes is the read buffer that every connection keeps. It holds a
	// few payment requests.
	idleReadBytes = 2 << 10
	// pooledBytes is the size of the buffers that busy connections borrow.
	pooledBytes = 64 << 10
	// smallBytes is that of the others' send buffers. One turn of a loop can answer thousands of clients.
	smallBytes = 1 << 10
	// maxPooledBytes bounds a buffer that returns to the pool, so that one large
	// message does not pin its memory.
	maxPooledBytes = 4 << 20
)

// FrameSizeError reports a message above the limit of its connection.
type FrameSizeError struct {
	ByteCount, MaxBytes int64
}

func (e *FrameSizeError) Error() string {
	return fmt.Sprintf("message has %d bytes, expected at most %d", e.ByteCount, e.MaxBytes)
}

// buffer is borrowed only while it holds data, which keeps idle connections small.
type buffer struct{ data []byte }

var (
	bufferPool      = sync.Pool{New: func() any { return &buffer{make([]byte, 0, pooledBytes)} }}
	smallBufferPool = sync.Pool{New: func() any { return &buffer{make([]byte, 0, smallBytes)} }}
)

// acquireBuffer returns a capacity of at least pooledBytes, unless expectedBytes is within smallBytes.
func acquireBuffer(expectedBytes int) *buffer {
	if expectedBytes <= smallBytes {
		return smallBufferPool.Get().(*buffer)
	}
	return bufferPool.Get().(*buffer)
}

func (b *buffer) release() {
	switch b.data = b.data[:0]; {
	case cap(b.data) < pooledBytes:
		smallBufferPool.Put(b)
	case cap(b.data) <= maxPooledBytes:
		bufferPool.Put(b)
	}
}

// appendFrame appends message as one frame. On error it returns data unchanged.
func appendFrame(data []byte, message proto.Message, maxBytes int) ([]byte, error) {
	framed, err := api.AppendMessage(append(data, make([]byte, frameHeaderBytes)...), message)
	if err != nil {
		return data, fmt.Errorf("encode %T: %w", message, err)
	}
	size := len(framed) - len(data) - frameHeaderBytes
	if size > maxBytes {
		return data, &FrameSizeError{int64(size), int64(maxBytes)}
	}
	binary.BigEndian.PutUint32(framed[len(data):], uint32(size))
	return framed, nil
}

// frameReader splits a stream into frames. It reads into a small buffer of its
// own, and borrows a larger one while reads fill the small one.
type frameReader struct {
	source   io.Reader
	maxBytes int

	idle     [idleReadBytes]byte
	borrowed *buffer
	// unread is the received part of idle or borrowed that was not returned yet.
	unread []byte
	// isBusy reports whether the last read would have filled idle.
	isBusy bool
}

// readFrame returns the next payload, which is valid until the next call. It
// returns io.EOF only at a frame boundary.
func (r *frameReader) readFrame() ([]byte, error) {
	byteCount, err := r.readHeader()
	if err != nil {
		return nil, err
	}
	end := frameHeaderBytes + byteCount
	if err := r.fill(end); err != nil {
		return nil, err
	}
	payload := r.unread[frameHeaderBytes:end]
	r.unread = r.unread[end:]
	return payload, nil
}

// readHeader returns the size of the next payload, and consumes nothing.
func (r *frameReader) readHeader() (int, error) {
	if err := r.fill(frameHeaderBytes); err != nil {
		return 0, err
	}
	declared := int64(binary.BigEndian.Uint32(r.unread))
	if declared > int64(r.maxBytes) {
		return 0, &FrameSizeError{declared, int64(r.maxBytes)}
	}
	return int(declared), nil
}

// fill reads until unread has byteCount bytes.
func (r *frameReader) fill(byteCount int) error {
	if len(r.unread) >= byteCount {
		return nil
	}
	storage := r.idle[:]
	isLarge := r.isBusy || byteCount > idleReadBytes
	if isLarge {
		if r.borrowed == nil {
			r.borrowed = acquireBuffer(pooledBytes)
		}
		r.borrowed.data = slices.Grow(r.borrowed.data, byteCount)
		storage = r.borrowed.data[:max(pooledBytes, byteCount)]
	}
	kept := copy(storage, r.unread)
	r.unread = storage[:kept]
	if !isLarge && r.borrowed != nil {
		r.borrowed.release()
		r.borrowed = nil
	}
	readCount, err := io.ReadAtLeast(r.source, storage[kept:], byteCount-kept)
	r.unread = storage[:kept+readCount]
	// A connection must not keep the buffer of a large frame while it awaits the next.
	r.isBusy = len(r.unread) >= idleReadBytes && byteCount <= pooledBytes
	if kept > 0 {
		return markTruncation(err)
	}
	return err
}

// markTruncation converts the end of the stream inside a frame.
func markTruncation(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
