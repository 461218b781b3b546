package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

func createArchive(t *testing.T) *Archive {
	location := &api.ArchiveLocation{Destination: t.TempDir()}
	require.NoError(t, Initialize(t.Context(), location, "cluster", false))
	a, err := Open(t.Context(), location, "")
	require.NoError(t, err)
	return a
}

// writeLogObject writes one record for each timestamp of span.
func writeLogObject(t *testing.T, a *Archive, span *api.LogSpan) {
	writer, err := a.NewWriter(t.Context(), "")
	require.NoError(t, err)
	defer writer.Close()
	for timestamp := span.After + 1; timestamp <= span.Until; timestamp++ {
		require.NoError(t, writer.AddRecord(&changes.Record{Position: changes.Position{Timestamp: timestamp}}))
	}
	require.NoError(t, writer.Commit(t.Context(), GetLogName(span)))
}

func TestOverlappingLogObjectsYieldEachRecordOnceOrFail(t *testing.T) {
	a, generationID := createArchive(t), int64(0)
	rapid.Check(t, func(draws *rapid.T) {
		generationID++
		drawSpan := func() *api.LogSpan {
			after := rapid.Int64Range(0, 6).Draw(draws, "after")
			return &api.LogSpan{GenerationId: generationID, After: after, Until: after + rapid.Int64Range(1, 4).Draw(draws, "length")}
		}
		isStored := map[int64]bool{}
		for range rapid.IntRange(1, 5).Draw(draws, "objectCount") {
			span := drawSpan()
			writeLogObject(t, a, span)
			for timestamp := span.After + 1; timestamp <= span.Until; timestamp++ {
				isStored[timestamp] = true
			}
		}
		var actual, expected []int64
		span, hasGap := drawSpan(), false
		for timestamp := span.After + 1; timestamp <= span.Until; timestamp++ {
			expected, hasGap = append(expected, timestamp), hasGap || !isStored[timestamp]
		}
		err := a.ReadLog(t.Context(), span, func(record *changes.Record) error {
			actual = append(actual, record.Timestamp)
			return nil
		})
		if hasGap {
			require.ErrorIs(draws, err, ErrDamaged)
		} else {
			require.NoError(draws, err)
			require.Equal(draws, expected, actual)
		}
	})
}

func TestPlanJoinsOnlyGenerationsOfOneFeed(t *testing.T) {
	a := createArchive(t)
	addGeneration := func(feedID uint64, start, baseTimestamp, end int64) {
		require.NoError(t, a.WriteGeneration(t.Context(), &api.ArchiveGeneration{Id: start, Feed: &api.Feed{Id: feedID}, StartTimestamp: start, ShardStarts: [][]byte{nil}}))
		writeLogObject(t, a, &api.LogSpan{GenerationId: start, After: start, Until: end})
		if baseTimestamp != 0 {
			require.NoError(t, a.WriteManifest(t.Context(), 0, &api.BaseCopy{GenerationId: start, Pieces: []*api.BasePiece{{Timestamp: baseTimestamp}}}))
		}
	}
	requireSpans := func(timestamp int64, expected ...[3]int64) {
		plan, err := a.PlanRestore(t.Context(), timestamp)
		require.NoError(t, err)
		var actual [][3]int64
		for _, span := range plan.ListSpans(&api.Descriptor{}) {
			actual = append(actual, [3]int64{span.GenerationId, span.After, span.Until})
		}
		require.Equal(t, expected, actual)
	}
	addGeneration(1, 10, 12, 22)
	addGeneration(1, 20, 0, 30)
	requireSpans(0, [3]int64{10, 10, 22}, [3]int64{20, 22, 30})
	requireSpans(21, [3]int64{10, 10, 21})

	// The next feed overlaps in time, but follows a loss. Its log has not reached its base copy.
	addGeneration(2, 29, 45, 40)
	for _, timestamp := range []int64{0, 35} {
		_, err := a.PlanRestore(t.Context(), timestamp)
		require.ErrorContains(t, err, FormatTimestamp(30))
	}
	writeLogObject(t, a, &api.LogSpan{GenerationId: 29, After: 40, Until: 50})
	requireSpans(0, [3]int64{29, 29, 50})
	requireSpans(30, [3]int64{10, 10, 22}, [3]int64{20, 22, 30})
}
