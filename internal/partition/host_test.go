package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedBufferIsReused(t *testing.T) {
	h := &host{}
	h.releaseBuffer(make([]byte, 10, 100))
	buffer := h.acquireBuffer()
	require.Empty(t, buffer)
	require.Equal(t, 100, cap(buffer))
	require.Zero(t, cap(h.acquireBuffer()), "capacity of a second buffer")
}
