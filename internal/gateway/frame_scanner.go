package gateway

import "encoding/binary"

// These constants are those of HTTP/2 (RFC 9113).
const (
	clientPrefaceBytes = 24
	frameHeaderBytes   = 9
	pingPayloadBytes   = 8

	frameData, frameHeaders, framePing   = 0x0, 0x1, 0x6
	frameWindowUpdate, frameContinuation = 0x8, 0x9

	flagEndStream, flagAck, flagEndHeaders = 0x1, 0x1, 0x4
)

// frameScanner follows the frames in one direction of an HTTP/2 connection. gRPC validates them.
type frameScanner struct {
	// prefaceBytes is the number of bytes that remain before the first frame.
	prefaceBytes int
	// prefix holds the header and the first payload bytes of the current frame, of which scannedBytes have passed.
	prefix       [frameHeaderBytes + pingPayloadBytes]byte
	scannedBytes int
}

// scanFrame consumes data up to the end of the current frame's header or payload. It returns
// the remaining data, and the number of payload bytes that it has consumed.
func (s *frameScanner) scanFrame(data []byte) (remainder []byte, payloadBytes int) {
	if s.prefaceBytes > 0 {
		byteCount := min(len(data), s.prefaceBytes)
		s.prefaceBytes -= byteCount
		return data[byteCount:], 0
	}
	if s.isComplete() {
		s.scannedBytes = 0
	}
	byteCount := min(len(data), frameHeaderBytes-s.scannedBytes)
	if s.scannedBytes >= frameHeaderBytes {
		byteCount = min(len(data), s.getFrameBytes()-s.scannedBytes)
		payloadBytes = byteCount
	}
	copy(s.prefix[min(s.scannedBytes, len(s.prefix)):], data[:byteCount])
	s.scannedBytes += byteCount
	return data[byteCount:], payloadBytes
}

func (s *frameScanner) getFrameBytes() int {
	return frameHeaderBytes + int(binary.BigEndian.Uint32(s.prefix[:])>>8)
}

// isComplete reports whether the scanned bytes end with a whole frame.
func (s *frameScanner) isComplete() bool { return s.scannedBytes == s.getFrameBytes() }

// isAtBoundary reports whether a frame of any type may follow the scanned bytes.
func (s *frameScanner) isAtBoundary() bool {
	isHeaderBlock := s.getType() == frameHeaders || s.getType() == frameContinuation
	return s.isComplete() && (!isHeaderBlock || s.hasFlag(flagEndHeaders))
}

func (s *frameScanner) getType() byte { return s.prefix[3] }

func (s *frameScanner) hasFlag(flag byte) bool { return s.prefix[4]&flag != 0 }

func (s *frameScanner) getStreamID() uint32 { return decodeUint31(s.prefix[5:]) }

func (s *frameScanner) getWindowIncrement() int {
	return int(decodeUint31(s.prefix[frameHeaderBytes:]))
}

func (s *frameScanner) getPingPayload() uint64 {
	return binary.BigEndian.Uint64(s.prefix[frameHeaderBytes:])
}

// decodeUint31 ignores the reserved bit.
func decodeUint31(data []byte) uint32 { return binary.BigEndian.Uint32(data) &^ (1 << 31) }

func encodePing(payload uint64) []byte {
	header := [frameHeaderBytes]byte{2: pingPayloadBytes, 3: framePing}
	return binary.BigEndian.AppendUint64(header[:], payload)
}
