package engine

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestIngestionStopsAboveTheReserve(t *testing.T) {
	const reserveBytes, valueBytes = 100 << 20, 100_000
	var freeBytes atomic.Int64
	freeBytes.Store(reserveBytes + 32<<20)
	engine := openPebbleWith(t, PebbleOptions{
		DiskBytes: 4 * reserveBytes, fileSystem: &scriptedDisk{vfs.NewMem(), func(string) uint64 { return uint64(freeBytes.Load()) }},
	})
	ingestion := engine.NewIngestion([]Span{ingestedSpan})
	var err error
	for index := 0; err == nil && freeBytes.Add(-valueBytes) > reserveBytes; index++ {
		err = ingestion.Add(formatRowKey(index), makeRandomBytes(valueBytes))
	}
	ingestion.Discard()
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Less(t, freeBytes.Load(), int64(reserveBytes+20<<20))
	require.Empty(t, listStagedFiles(t, engine))
}

func TestFailedWriteOfAnIngestionIsFatal(t *testing.T) {
	fatal, errs := newFatalRecorder()
	engine := openPebbleWith(t, PebbleOptions{Fatal: fatal, fileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, stagingDirectoryName) {
			return syscall.EIO
		}
		return nil
	}))})
	go func() {
		ingestion := engine.NewIngestion([]Span{ingestedSpan})
		for index, err := 0, error(nil); err == nil; index++ {
			err = ingestion.Add(formatRowKey(index), makeRandomBytes(100_000))
		}
	}()
	requireFatalEIO(t, errs)
}
