package backup

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
)

// The race detector finds a write of the start key in every run, and the loop only in some.
func TestWriteRowsKeepsStartKeyForConcurrentReader(t *testing.T) {
	m, directory, progress := &Manifest{Files: []File{{}, {StartKey: []byte("m")}}}, t.TempDir(), &Progress{}
	progress.startPhase("copying", 1)
	var isDone, hasLostKey atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for !isDone.Load() {
			if len(m.getEndKey(0)) == 0 {
				hasLostKey.Store(true)
			}
		}
	})
	for index := range 200 {
		require.NoError(t, writeRows(t.Context(), getDataPath(directory, index), func(func(client.Row, error) bool) {}, &m.Files[1], progress))
	}
	isDone.Store(true)
	reader.Wait()
	require.False(t, hasLostKey.Load(), "the first file had no end key")
}
