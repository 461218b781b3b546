package engine

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStalledReadIsFoundBesideFastOnes(t *testing.T) {
	var shouldStall atomic.Bool
	stalled, resumed, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && shouldStall.Swap(false) {
			close(stalled)
			<-resumed
		}
		return nil
	}))
	directory := t.TempDir()
	p, err := OpenPebble(directory, PebbleOptions{fileSystem: fileSystem})
	require.NoError(t, err)
	batch := p.NewBatch()
	batch.Set([]byte("key"), []byte("value"))
	batch.Commit()
	p.Flush()
	require.NoError(t, p.Close())
	p, err = OpenPebble(directory, PebbleOptions{fileSystem: fileSystem})
	require.NoError(t, err)
	defer func() { require.NoError(t, p.Close()) }()

	shouldStall.Store(true)
	go func() {
		defer close(done)
		p.Get([]byte("key"))
	}()
	<-stalled
	const sampleCount = 6
	stallCount := 0
	for range sampleCount {
		file, err := p.options.fileSystem.Open(fileSystem.PathJoin(directory, "LOCK"))
		require.NoError(t, err)
		_, _ = file.ReadAt(make([]byte, 1), 0) // It ends at once, at the end of the file.
		require.NoError(t, file.Close())
		stallCount = p.SampleReadStall()
	}
	close(resumed)
	<-done
	require.GreaterOrEqual(t, stallCount, sampleCount-1)
	require.Zero(t, p.SampleReadStall())
}
