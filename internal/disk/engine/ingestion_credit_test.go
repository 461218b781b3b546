package engine

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestIngestionUsesTheReserveForReplacedRows(t *testing.T) {
	const reserveBytes, valueBytes = 16 << 20, 64 << 10
	for replacedBytes, expectedCreditBytes := range map[int]int{4 << 20: 4 << 20, 14 << 20: reserveBytes / 2} {
		var freeBytes atomic.Int64
		freeBytes.Store(reserveBytes + ingestionMarginBytes)
		engine := openPebbleWith(t, PebbleOptions{
			DiskBytes: 4 * reserveBytes, fileSystem: &scriptedDisk{vfs.NewMem(), func(string) uint64 { return uint64(freeBytes.Load()) }},
		})
		ingestion := engine.NewIngestion([]Span{ingestedSpan})
		for index := range replacedBytes / valueBytes {
			require.NoError(t, ingestion.Add(formatRowKey(index), makeRandomBytes(valueBytes)))
		}
		ingestion.Commit()

		ingestion = engine.NewIngestion([]Span{ingestedSpan})
		var err error
		for index := 0; err == nil && freeBytes.Add(-valueBytes) > 0; index++ {
			err = ingestion.Add(formatRowKey(index), makeRandomBytes(valueBytes))
		}
		ingestion.Discard()
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.InDelta(t, expectedCreditBytes, reserveBytes+ingestionMarginBytes-freeBytes.Load(), 2*spaceCheckBytes)
	}
}
