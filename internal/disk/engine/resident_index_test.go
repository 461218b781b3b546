package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The default allows indexes and filters an eighth of the memory.
func TestIndexesAndFiltersFitForTenTimesTheMemory(t *testing.T) {
	const rowCount, valueBytes = 50_000, 200
	engine := openPebbleWith(t, PebbleOptions{fileSystem: vfs.NewMem()})
	ingestion := engine.NewIngestion([]Span{{Start: []byte("r"), End: []byte("s")}})
	for index := range rowCount {
		require.NoError(t, ingestion.Add(fmt.Appendf(nil, "r/wallet/accounts/%010d/ledger/%016x", index/5, index), makeRandomBytes(valueBytes)))
	}
	ingestion.Commit()
	residentBytes, dataBytes := engine.tables.residentBytes.Load(), int64(engine.GetStatistics().DiskBytes)
	require.Positive(t, residentBytes)
	require.Less(t, residentBytes, dataBytes/10/(defaultCacheDivisor*indexDivisor))
}
