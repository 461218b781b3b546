package volume

import (
	"crypto/rand"
	"io"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadAtReturnsCachedAndEvictedBytes(t *testing.T) {
	const fileBytes, offset = 4 << 20, 100
	content, path := make([]byte, fileBytes), filepath.Join(t.TempDir(), "file")
	_, _ = rand.Read(content)
	written, err := FileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = written.Write(content)
	require.NoError(t, err)
	_, err = written.SyncTo(fileBytes)
	require.NoError(t, err)
	require.NoError(t, written.SyncData())
	require.NoError(t, written.Sync())
	require.NoError(t, written.Close())
	require.ErrorIs(t, written.Sync(), syscall.EBADF)

	file, err := FileSystem.Open(path, vfs.RandomReadsOption)
	require.NoError(t, err)
	defer file.Close()
	for _, evictedOffset := range []int64{0, fileBytes / 2, fileBytes} {
		for bufferBytes, expectedErr := range map[int]error{fileBytes - offset: nil, fileBytes: io.EOF} {
			require.NoError(t, unix.Fadvise(int(file.Fd()), evictedOffset, 0, unix.FADV_DONTNEED))
			buffer := make([]byte, bufferBytes)
			byteCount, err := file.ReadAt(buffer, offset)
			require.Equal(t, expectedErr, err)
			require.Equal(t, content[offset:], buffer[:byteCount], "evicted from offset %d", evictedOffset)
		}
	}
}
