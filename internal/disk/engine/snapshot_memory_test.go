package engine

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func listSnapshotRows(snapshot Snapshot, spans []Span) (rows []string) {
	for _, span := range spans {
		iterator := snapshot.NewIterator(span)
		for iterator.Next() {
			rows = append(rows, string(iterator.Key())+"="+string(iterator.Value()))
		}
		iterator.Close()
	}
	return rows
}

func TestNarrowedSnapshotsReleaseFlushedMemtables(t *testing.T) {
	const memtableBytes, rowCount = 1 << 20, 900
	engine := openPebbleWith(t, PebbleOptions{MemtableBytes: memtableBytes})
	spans := []Span{{Start: formatRowKey(0), End: formatRowKey(10)}}
	for range 12 {
		batch := engine.NewBatch()
		for index := range rowCount {
			batch.Set(formatRowKey(index), makeRandomBytes(1000))
		}
		batch.Commit()
		snapshot := engine.NewSnapshot()
		defer snapshot.Close()
		expected := listSnapshotRows(snapshot, spans)
		engine.Flush()
		snapshot.Narrow(spans)
		defer func() { require.Equal(t, expected, listSnapshotRows(snapshot, spans)) }()
	}
	require.Eventually(t, func() bool {
		runtime.GC()
		return engine.buffer.pool.residentBytes.Load() <= 4*memtableBytes
	}, 20*time.Second, 10*time.Millisecond)
}

func TestNarrowKeepsRowsOfItsSpans(t *testing.T) {
	engine := openPebbleWith(t, PebbleOptions{MemtableBytes: 1 << 20})
	spans := []Span{{Start: formatRowKey(2), End: formatRowKey(6)}, {Start: formatRowKey(9), End: formatRowKey(12)}}
	rapid.Check(t, func(t *rapid.T) {
		drawKey := func() []byte { return formatRowKey(rapid.IntRange(0, 20).Draw(t, "index")) }
		writeBatches := func() {
			for _, kind := range rapid.SliceOfN(rapid.IntRange(0, 5), 0, 20).Draw(t, "kinds") {
				batch := engine.NewBatch()
				switch kind {
				case 0:
					batch.DeleteRange(Span{Start: drawKey(), End: drawKey()})
				case 1:
					batch.Delete(drawKey())
				default:
					batch.Set(drawKey(), makeRandomBytes(4))
				}
				batch.Commit()
			}
		}
		writeBatches()
		snapshot := engine.NewSnapshot()
		defer snapshot.Close()
		expected := listSnapshotRows(snapshot, spans)
		writeBatches()
		engine.Flush()
		snapshot.Narrow(spans)
		require.Equal(t, expected, listSnapshotRows(snapshot, spans))
	})
}
