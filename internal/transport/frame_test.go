package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// chunkReader returns at most chunkBytes in each read.
type chunkReader struct {
	source     io.Reader
	chunkBytes int
}

func (r chunkReader) Read(data []byte) (int, error) {
	return r.source.Read(data[:min(len(data), r.chunkBytes)])
}

func encodeFrames(sizes ...int) (stream []byte) {
	for index, size := range sizes {
		stream = append(binary.BigEndian.AppendUint32(stream, uint32(size)), bytes.Repeat([]byte{byte(index + 1)}, size)...)
	}
	return stream
}

// FuzzReadFrame compares the reader with a direct parse of the whole stream.
func FuzzReadFrame(f *testing.F) {
	const maxBytes = 2 * pooledBytes
	f.Add(encodeFrames(0, 5, idleReadBytes, 3, pooledBytes-frameHeaderBytes, pooledBytes, 9), uint16(5000))
	f.Add(encodeFrames(1000, 1000, 1000, 1000), uint16(2047))
	f.Add(encodeFrames(7, 100)[:50], uint16(0))
	f.Add(encodeFrames(maxBytes)[:frameHeaderBytes], uint16(3))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff}, uint16(1))
	f.Fuzz(func(t *testing.T, stream []byte, chunkBytes uint16) {
		reader := frameReader{source: chunkReader{bytes.NewReader(stream), int(chunkBytes) + 1}, maxBytes: maxBytes}
		for {
			payload, err := reader.readFrame()
			size := 0
			if len(stream) >= frameHeaderBytes {
				size = int(binary.BigEndian.Uint32(stream))
			}
			var isExpected bool
			switch {
			case len(stream) == 0:
				isExpected = errors.Is(err, io.EOF)
			case size > maxBytes:
				isExpected = errors.As(err, new(*FrameSizeError))
			case len(stream) < frameHeaderBytes+size:
				isExpected = errors.Is(err, io.ErrUnexpectedEOF)
			default:
				isExpected = err == nil && bytes.Equal(payload, stream[frameHeaderBytes:][:size])
			}
			if !isExpected {
				t.Fatalf("readFrame = %d bytes, %v, for a frame of %d bytes in %d remaining", len(payload), err, size, len(stream))
			}
			if err != nil {
				return
			}
			stream = stream[frameHeaderBytes+size:]
		}
	})
}

func TestReaderReturnsBorrowedBufferWhenIdle(t *testing.T) {
	burst, trickle := bytes.NewReader(encodeFrames(3000, 3000)), iotest.OneByteReader(bytes.NewReader(encodeFrames(10)))
	reader := frameReader{source: io.MultiReader(burst, trickle), maxBytes: pooledBytes}
	for index, expected := range []bool{true, true, false} {
		_, err := reader.readFrame()
		require.NoError(t, err)
		if actual := reader.borrowed != nil; actual != expected {
			t.Errorf("after frame %d: has borrowed buffer = %t, expected %t", index, actual, expected)
		}
	}
}
