package api

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
)

// generatedCodec is implemented by this package's messages, but not by Raft's. It
// is about twice as fast as package proto, and does not validate UTF-8.
type generatedCodec interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(encoded []byte) error
}

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message proto.Message) ([]byte, error) {
	codec, isGenerated := message.(generatedCodec)
	if !isGenerated {
		return proto.MarshalOptions{}.MarshalAppend(buffer, message)
	}
	start, size := len(buffer), codec.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	_, err := codec.MarshalToSizedBufferVT(buffer[start:])
	return buffer, err
}

// Unmarshal replaces the content of message by a copy of the encoded data.
func Unmarshal(encoded []byte, message proto.Message) error {
	codec, isGenerated := message.(generatedCodec)
	if !isGenerated {
		return proto.Unmarshal(encoded, message)
	}
	proto.Reset(message)
	return codec.UnmarshalVT(encoded)
}

// MustMarshal encodes a message that this process built, which cannot fail.
func MustMarshal(message proto.Message) []byte { return MustAppend([]byte{}, message) }

// MustAppend appends the result of MustMarshal to buffer.
func MustAppend(buffer []byte, message proto.Message) []byte {
	encoded, err := AppendMessage(buffer, message)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return encoded
}

// MustUnmarshal decodes replicated or stored data into message and returns it.
// Such data has passed a checksum, so a failure is a bug.
func MustUnmarshal[T proto.Message](encoded []byte, message T) T {
	if err := Unmarshal(encoded, message); err != nil {
		panic(fmt.Errorf("decode %T from %d bytes: %w", message, len(encoded), err))
	}
	return message
}

// MustUnmarshalShared is MustUnmarshal into an empty message, without copying: the
// bytes fields point into encoded. Neither may be modified or appended to afterwards.
func MustUnmarshalShared[T interface{ UnmarshalVTUnsafe([]byte) error }](encoded []byte, message T) T {
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		panic(fmt.Errorf("decode %T from %d bytes: %w", message, len(encoded), err))
	}
	return message
}
