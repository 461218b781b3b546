package server

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

func TestStalledReadOfRetainedLogIsFound(t *testing.T) {
	store, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	files, err := openRetainedFiles(t.TempDir(), nil)
	require.NoError(t, err)
	require.NoError(t, files.WriteFile(1, []byte("page")))

	const sampleCount = 6
	stallCount := 0
	files.fileSystem = store.MonitorReads(errorfs.Wrap(files.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for index := 0; index < sampleCount && operation.Kind == errorfs.OpFileReadAt; index++ {
			stallCount = store.SampleReadStall()
		}
		return nil
	})))
	data, err := files.ReadFile(1, 0, 4)
	require.NoError(t, err)
	require.Equal(t, "page", string(data))
	require.GreaterOrEqual(t, stallCount, sampleCount-1)
}
