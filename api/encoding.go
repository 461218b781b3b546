package api

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// MustMarshal encodes a message that this process built, which cannot fail.
func MustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return encoded
}

// MustUnmarshal decodes replicated or stored data into message and returns it.
// Such data has passed a checksum, so a failure is a bug.
func MustUnmarshal[T proto.Message](encoded []byte, message T) T {
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(fmt.Errorf("decode %T from %d bytes: %w", message, len(encoded), err))
	}
	return message
}
