package proposal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedBufferIsReused(t *testing.T) {
	batcher := &Batcher{}
	batcher.releaseBuffer(make([]byte, 10, 100))
	buffer := batcher.acquireBuffer()
	require.Empty(t, buffer)
	require.Equal(t, 100, cap(buffer))
	require.Zero(t, cap(batcher.acquireBuffer()), "capacity of a second buffer")
}
