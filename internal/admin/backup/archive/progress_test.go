package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// createGenerations writes the generations 10 and 20, each with two shards of two pieces, and returns the second.
func createGenerations(t *testing.T) (a *Archive, directory string, base *api.CompleteBase) {
	location := &api.ArchiveLocation{Destination: t.TempDir()}
	require.NoError(t, Initialize(t.Context(), location, "cluster", false))
	a, err := Open(t.Context(), location, "")
	require.NoError(t, err)
	for _, id := range []int64{10, 20} {
		require.NoError(t, a.WriteGeneration(t.Context(), &api.ArchiveGeneration{Id: id, Feed: &api.Feed{Id: 1}, StartTimestamp: id, ShardStarts: [][]byte{nil, []byte("m")}}))
		for shard := range uint32(2) {
			copied := &api.BaseCopy{GenerationId: id}
			for timestamp := id + 1; timestamp <= id+2; timestamp++ {
				name := NewPieceName(id, shard, timestamp)
				copied.Pieces = append(copied.Pieces, &api.BasePiece{Timestamp: timestamp, ObjectName: name})
				require.NoError(t, a.writeMessage(t.Context(), name, &api.BaseCopy{}))
				writeLogObject(t, a, &api.LogSpan{GenerationId: id, Shard: shard, After: timestamp - 1, Until: timestamp})
			}
			writeLogObject(t, a, &api.LogSpan{GenerationId: id, Shard: shard, After: id + 2, Until: id + 10})
			require.NoError(t, a.WriteManifest(t.Context(), shard, copied))
		}
	}
	return a, location.Destination, &api.CompleteBase{GenerationId: 20, StartTimestamp: 20, Timestamp: 22, ShardCount: 2, PieceCount: 4}
}

func TestGenerationsAreDeletedOnlyBeforeIntactBase(t *testing.T) {
	for _, lostPattern := range []string{"", "*", "manifests", "manifests/1-*", "generation", "base/1", "base/1/*", "log/1", "log/1/*"} {
		// A node of format version 4 sends only the ID, which cannot show that one of several pieces is lost.
		for _, hasOnlyID := range []bool{false, true} {
			if hasOnlyID && lostPattern == "base/1/*" {
				continue
			}
			a, directory, base := createGenerations(t)
			if hasOnlyID {
				base = &api.CompleteBase{GenerationId: base.GenerationId}
			}
			expectedIDs, expectedErr := []int64{20}, error(nil)
			if lostPattern != "" {
				paths, err := filepath.Glob(filepath.Join(directory, formatNumber(20), lostPattern))
				require.NoError(t, err)
				require.NoError(t, os.RemoveAll(paths[0]))
				expectedIDs, expectedErr = []int64{10, 20}, ErrLostObject
			}
			require.ErrorIs(t, a.DeleteGenerationsBefore(t.Context(), base), expectedErr, "without %q", lostPattern)
			ids, err := a.ListGenerationIDs(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedIDs, ids, "without %q", lostPattern)
		}
	}
}

func TestDatedFileIsNoGeneration(t *testing.T) {
	a, directory, _ := createGenerations(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "2030-01-31-verify.log"), nil, 0o600))
	plan, err := a.PlanRestore(t.Context(), 0)
	require.NoError(t, err)
	require.EqualValues(t, 30, plan.Timestamp)
}
