package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedBufferIsReused(t *testing.T) {
	w := &worker{}
	w.releaseBuffer(make([]byte, 10, 100))
	buffer := w.acquireBuffer()
	require.Empty(t, buffer)
	require.Equal(t, 100, cap(buffer))
	require.Zero(t, cap(w.acquireBuffer()), "capacity of a second buffer")
}
