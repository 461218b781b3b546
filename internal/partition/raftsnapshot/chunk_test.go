package raftsnapshot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func listTestSpans() []engine.Span {
	return []engine.Span{{Start: []byte("a"), End: []byte("b")}, {Start: []byte("c"), End: []byte("d")}, {Start: []byte("r"), End: []byte("s")}}
}

func writeRows(target engine.Engine, rows []*api.Row) {
	batch := target.NewBatch()
	for _, row := range rows {
		batch.Set(row.Key, row.Value)
	}
	batch.Commit()
}

// rowRecorder is an ingestion that keeps its rows.
type rowRecorder struct {
	engine.Ingestion
	rows [][2][]byte
}

func (r *rowRecorder) Add(key, value []byte) error {
	r.rows = append(r.rows, [2][]byte{key, value})
	return nil
}

// Format version 1 uses the generated code on both sides.
func TestChunkEncodingMatchesGeneratedCode(t *testing.T) {
	expected := &peerpb.SnapshotChunk{TransferId: 1 << 60, Sequence: 300, Last: true, Rows: []*api.Row{
		{Key: []byte("a1")}, {Key: []byte("r1"), Value: []byte("value")}, {Key: bytes.Repeat([]byte("r"), 200), Value: make([]byte, 20_000)},
	}}
	source := engine.NewMemory()
	writeRows(source, append([]*api.Row{{Key: []byte("between the spans")}}, expected.Rows...))
	reader := chunkReader{source.NewSnapshot(), listTestSpans()}
	chunk, isLast := reader.appendChunk(nil, expected.TransferId, expected.Sequence, 1<<20)
	require.True(t, isLast)
	generated := api.MustMarshal(expected)
	require.Equal(t, generated, api.MustMarshal(api.MustUnmarshal(chunk, &peerpb.SnapshotChunk{})))

	decoded, recorder := &peerpb.SnapshotChunk{}, &rowRecorder{}
	decoded.TransferId, decoded.Sequence = decodeChunkHeader(generated)
	isLast, err := stageChunk(recorder, generated)
	require.NoError(t, err)
	decoded.Last = isLast
	for _, row := range recorder.rows {
		decoded.Rows = append(decoded.Rows, &api.Row{Key: row[0], Value: row[1]})
	}
	require.Equal(t, generated, api.MustMarshal(decoded))

	_, err = stageChunk(recorder, generated[:len(generated)/2])
	require.ErrorIs(t, err, errMalformedChunk)
}

func openPebble(t testing.TB) *engine.Pebble {
	opened, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// newAccountEngine returns an engine with rowCount incompressible rows of 120 bytes.
func newAccountEngine(t testing.TB, rowCount int) *engine.Pebble {
	source, random, value := openPebble(t), rand.NewChaCha8([32]byte{}), make([]byte, 100)
	ingestion := source.NewIngestion(listTestSpans())
	for index := range rowCount {
		_, _ = random.Read(value)
		require.NoError(t, ingestion.Add(fmt.Appendf(nil, "r%019d", index), value))
	}
	ingestion.Commit()
	return source
}

// readChunks calls visit with each chunk of source.
func readChunks(source engine.Engine, visit func(chunk []byte)) {
	reader := chunkReader{source.NewSnapshot(), listTestSpans()}
	defer reader.view.Close()
	var chunk []byte
	for isLast := false; !isLast; visit(chunk) {
		chunk, isLast = reader.appendChunk(chunk[:0], 1, 1, 256<<10)
	}
}

func TestSnapshotAllocatesNothingPerRow(t *testing.T) {
	const rowCount = 100_000
	source, recorder := newAccountEngine(t, rowCount), &rowRecorder{}
	allocationCount := testing.AllocsPerRun(1, func() {
		recorder.rows = recorder.rows[:0]
		readChunks(source, func(chunk []byte) {
			_, err := stageChunk(recorder, chunk)
			require.NoError(t, err)
		})
	})
	require.Len(t, recorder.rows, rowCount)
	require.Less(t, allocationCount, float64(rowCount/2))
}

func BenchmarkSnapshot(b *testing.B) {
	source := newAccountEngine(b, 1_000_000)
	var chunks [][]byte
	readChunks(source, func(chunk []byte) { chunks = append(chunks, bytes.Clone(chunk)) })
	byteCount := int64(len(bytes.Join(chunks, nil)))
	b.Run("read", func(b *testing.B) {
		for b.SetBytes(byteCount); b.Loop(); {
			readChunks(source, func([]byte) {})
		}
	})
	b.Run("stage", func(b *testing.B) {
		target := openPebble(b)
		for b.SetBytes(byteCount); b.Loop(); {
			ingestion := target.NewIngestion(listTestSpans())
			for _, chunk := range chunks {
				_, err := stageChunk(ingestion, chunk)
				require.NoError(b, err)
			}
			ingestion.Discard()
		}
	})
}
