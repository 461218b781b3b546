package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func formatRowKey(index int) []byte { return fmt.Appendf(nil, "row%08d", index) }

func writeIndexedRows(engine Engine, rowCount, valueBytes int) {
	batch := engine.NewBatch()
	for index := range rowCount {
		batch.Set(formatRowKey(index), makeRandomBytes(valueBytes))
	}
	batch.Commit()
	engine.Flush()
}

func deleteIndexedRows(engine Engine, rowCount, interval int) {
	batch := engine.NewBatch()
	for index := 0; index < rowCount; index += interval {
		batch.Delete(formatRowKey(index))
	}
	batch.Commit()
}

func TestDeletedRowsAreCompactedAwayWithoutFurtherWrites(t *testing.T) {
	testCases := []struct {
		name                 string
		rowCount, valueBytes int
		deleteRows           func(engine Engine, rowCount int)
	}{
		{"many small rows", 50_000, 20, func(engine Engine, rowCount int) { deleteIndexedRows(engine, rowCount, 1) }},
		{"few large rows", 100, 100_000, func(engine Engine, rowCount int) { deleteIndexedRows(engine, rowCount, 1) }},
		{"range", 50_000, 100, func(engine Engine, rowCount int) {
			batch := engine.NewBatch()
			batch.DeleteRange(Span{formatRowKey(0), formatRowKey(rowCount)})
			batch.Commit()
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			engine := openPebbleWith(t, PebbleOptions{MemtableBytes: maxMemtableBytes, garbageCheckInterval: 10 * time.Millisecond})
			getStoredBytes := func() uint64 {
				metrics := engine.database.Metrics()
				return metrics.Table.Local.LiveSize + metrics.BlobFiles.Local.LiveSize
			}
			writeIndexedRows(engine, testCase.rowCount+1, testCase.valueBytes)
			fullBytes := getStoredBytes()
			testCase.deleteRows(engine, testCase.rowCount)
			require.Eventually(t, func() bool { return engine.EstimateSize(ingestedSpan) < fullBytes/20 }, time.Minute, 10*time.Millisecond)
			if testCase.valueBytes < separatedValueBytes { // A blob file is rewritten only after blobRewriteAge.
				require.Less(t, getStoredBytes(), fullBytes/20)
			}

			iterator := engine.NewIterator(ingestedSpan).(*pebbleIterator)
			defer iterator.Close()
			require.True(t, iterator.Next())
			require.Equal(t, formatRowKey(testCase.rowCount), iterator.Key())
			require.LessOrEqual(t, iterator.stored.Stats().InternalStats.PointCount, uint64(2*deletionSampleInterval), "keys visited for the first row")
		})
	}
}

// The deletions are compacted before the file is old enough to be rewritten.
func TestPartlyDeletedBlobFileIsRewrittenWithoutFurtherWrites(t *testing.T) {
	const rowCount, valueBytes = 100, 100_000
	engine := openPebbleWith(t, PebbleOptions{garbageCheckInterval: 10 * time.Millisecond, blobRewriteAge: 3 * time.Second})
	writeIndexedRows(engine, rowCount, valueBytes)
	deleteIndexedRows(engine, rowCount, 2)
	require.Eventually(t, func() bool {
		return engine.database.Metrics().BlobFiles.Local.LiveSize < rowCount*valueBytes*3/4
	}, 30*time.Second, 10*time.Millisecond)
}

func TestScanOverDeletionsCausesTheirFlush(t *testing.T) {
	const deletionCount = 2 * minGarbageCount
	engine := openPebbleWith(t, PebbleOptions{garbageCheckInterval: time.Hour})
	deleteIndexedRows(engine, deletionCount, 1)
	require.Empty(t, readRows(t, engine.NewIterator(ingestedSpan)))
	require.Eventually(t, func() bool { return len(engine.buffer.state.Load().views) == 0 }, time.Minute, time.Millisecond)
}

func TestScatteredDeletionsCauseNoCompaction(t *testing.T) {
	const rowCount = 200_000
	engine := openPebbleWith(t, PebbleOptions{garbageCheckInterval: time.Hour})
	writeIndexedRows(engine, rowCount, 100)
	deleteIndexedRows(engine, rowCount, 10)
	engine.Flush()
	levels, err := engine.database.SSTables()
	require.NoError(t, err)
	require.NotEmpty(t, levels[0])
	for _, table := range levels[0] {
		spans, _ := engine.listGarbageSpans(&table)
		require.Empty(t, spans)
	}
}

func TestSizeEstimateIgnoresCompression(t *testing.T) {
	const totalBytes = 8 << 20
	for _, valueBytes := range []int{1000, 64 << 10} {
		engine := openPebbleWith(t, PebbleOptions{})
		batch := engine.NewBatch()
		for index := range totalBytes / valueBytes {
			batch.Set(formatRowKey(index), make([]byte, valueBytes))
		}
		batch.Commit()
		engine.Flush()
		require.InEpsilon(t, totalBytes, engine.EstimateSize(ingestedSpan), 0.1, "values of %d bytes", valueBytes)
		quarter := Span{formatRowKey(0), formatRowKey(totalBytes / valueBytes / 4)}
		require.InEpsilon(t, totalBytes/4, engine.EstimateSize(quarter), 0.1, "values of %d bytes", valueBytes)
	}
}
