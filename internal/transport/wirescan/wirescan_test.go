package wirescan

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestShortFieldsEqualThoseOfProtowire(t *testing.T) {
	for prefix := range 1 << 16 {
		encoded := []byte{byte(prefix >> 8), byte(prefix), 1, 2, 3}
		expectedNumber, expectedType, expectedLength := protowire.ConsumeField(encoded)
		number, wireType, content, length := consumeField(encoded)
		require.Equal(t, []int{int(expectedNumber), int(expectedType), expectedLength}, []int{int(number), int(wireType), length}, "field %x", encoded)
		if wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			expectedContent, _ := protowire.ConsumeBytes(encoded[tagLength:])
			require.Equal(t, expectedContent, content, "field %x", encoded)
		}
	}
}
